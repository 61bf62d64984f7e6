package cli

import (
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

const (
	firstTransactionID, secondTransactionID = "000000000048c3899bc8fb95ef8d68a7", "000000000048c3899bc8fb95ef8d68a8"
	firstEntryID, secondEntryID             = "5046273-" + firstTransactionID + "-0e957b78fb0910e4", "5046274-" + secondTransactionID + "-0e957b78fb0910e5"
)

var idPlaceholders = strings.NewReplacer("E1", firstEntryID, "E2", secondEntryID, "T1", firstTransactionID, "T2", secondTransactionID)

func readEntryIDs(text string) ([]string, error) {
	var set reconcile.IDSet
	if err := readIDs(iotest.OneByteReader(strings.NewReader(text)), set.Add); err != nil {
		return nil, err
	}
	err := set.Resolve(func(yield func([]*pb.LostTransaction, error) bool) {
		yield([]*pb.LostTransaction{{Id: firstEntryID}, {Id: secondEntryID}}, nil)
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(slices.Collect(set.ListRemaining())...), nil
}

func TestIDFilesAsUsersSaveThem(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(firstEntryID + "\r\n" + secondEntryID)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":           "E1\nE2\n",
		"unsorted":        "E2\nE1\nE2\nT1",
		"Windows":         "\uFEFFE1\r\n\r\n  E2 \r\n",
		"carriage return": "id,note\rE1,x\rE2,y\r",
		"UTF-16":          utf16Text,
		"upper case":      strings.ToUpper(firstTransactionID + "\n" + secondTransactionID),
		"one line":        "E1, T2",
		"JSON array":      "[\n  \"E1\",\n  \"E2\"\n]\n",
		"comments":        "# reviewed\nE1 # by billing\n# " + strings.Repeat("0", 32) + "\nE2\n",
		"spreadsheet":     "Lost transactions, 2027-01-09\n;;\nkey;transaction_id;id\na;T1;\"E1\"\n;;\nb;T2;E2\n",
		"multiline cells": "\"entry\nID\",note\r\nE1,\"call the \"\"agent\"\",\n\nthen bill\"\r\n\"two\r# lines\";E2;\"a\nb\"\r\n",
		"inch marks":      "E1,a 5\" pipe\nE2,a 7\" pipe\n",
		"tabs":            "ID\tCOMMITTED\n------------------------------\nE1\t2027-01-09 11:00\nE2\t1799492400000000000\n",
		"export":          `{"id":"E1","mutations":[{"key":"T2"}]}` + "\n" + `{"transaction_id":"T2"}`,
		"refusals":        "E1: the earlier entry 1-" + strings.Repeat("0", 32) + "-0 is pending\n  E2: key \"k\" has changed\n7 entries applied.\n",
	} {
		ids, err := readEntryIDs(idPlaceholders.Replace(text))
		require.NoError(t, err, name)
		require.Equal(t, []string{firstEntryID, secondEntryID}, ids, name)
	}
}

func TestAmbiguousIDFileIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"":                              "found no entry ID",
		"id\n":                          "found no entry ID",
		"E1\r\n\r\n5.04e+31\r\n":        "line 3: found no entry ID",
		firstEntryID[:30] + "\nE2":      "line 1: entry ID",
		"E1\n" + firstTransactionID[4:]: "line 2: entry ID",
		"E1,\"replaces\nE2\"":           "line 1: the row has both",
		"E1,\"a\nb\"\nE2,\"c\n":         "line 3: a cell starts with a double quote",
		"E1,replaces,E2":                "line 1: the row has both",
		"{\n\"id\": \"E1\"\n}":          "line 1: expected one JSON object per line",
		strings.Repeat("1", 32):         "has no transaction",
		strings.Repeat("x", 30):         "found no entry ID",
	} {
		_, err := readEntryIDs(idPlaceholders.Replace(text))
		require.ErrorContains(t, err, expected, text)
	}
}
