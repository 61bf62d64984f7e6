package server

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestJSONCommitScannerFindsTransactionID(t *testing.T) {
	for body, expected := range map[string]bool{
		`{"transaction_id": "AAAA"}`:                                   true,
		`{"mutations": [{"key": "\"\\"}], "transactionId" : "AAAA"}`:   true,
		`{"\u0074ransaction\u005fid": "AAAA"}`:                         true,
		`{"mutations": [{"key": "YQ\u003d\u003d"}]}`:                   false,
		`{"transaction_id": "", "mutations": []}`:                      false,
		`{"transaction_id": null, "mutations": []}`:                    false,
		`{"mutations": [{"key": "` + strings.Repeat("A", 999) + `"}]}`: false,
	} {
		scanner := &jsonCommitScanner{ReadCloser: io.NopCloser(iotest.OneByteReader(strings.NewReader(body)))}
		require.NoError(t, iotest.TestReader(scanner, []byte(body)))
		require.Equal(t, []bool{expected, true}, []bool{scanner.hasID, scanner.isComplete}, body)
	}
}
