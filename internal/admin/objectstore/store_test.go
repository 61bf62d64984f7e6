package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/testing/s3test"
)

func requireNames(t *testing.T, store Store, after string, expected ...string) {
	t.Helper()
	var names []string
	for entry, err := range store.List(t.Context(), after) {
		require.NoError(t, err)
		names = append(names, entry.Name)
	}
	if !slices.Equal(names, expected) {
		t.Fatalf("%s has %q after %q, expected %q", store, names, after, expected)
	}
}

func TestDirectory(t *testing.T) { checkStore(t, "file://"+t.TempDir()+"/new") }

func TestBucket(t *testing.T) { checkStore(t, s3test.StartServer(t)+"/nested/prefix/") }

func checkStore(t *testing.T, location string) {
	root, err := Open(location)
	require.NoError(t, err)
	ctx, store, large := t.Context(), root.Join("log"), bytes.Repeat([]byte("01234567"), streamChunkBytes/4)
	requireNames(t, root, "")
	require.NoError(t, errors.Join(store.Create(ctx, "b", []byte("second")), store.Create(ctx, "a", []byte("first")), store.Create(ctx, "c", large)))
	if err := store.Create(ctx, "a", []byte("other")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create returned %v, expected fs.ErrExist", err)
	}
	require.NoError(t, store.Create(ctx, "a", []byte("first")))
	requireNames(t, root, "", "log")
	requireNames(t, store, "a", "b", "c")
	for offset, expected := range map[int64]string{0: "fir", 3: "st", 5: "", 9: ""} {
		if data, err := store.Read(ctx, "a", offset, 3); err != nil || string(data) != expected {
			t.Errorf("Read at offset %d returned %q and %v, expected %q", offset, data, err, expected)
		}
	}
	if data, err := io.ReadAll(NewReader(ctx, store, "c")); err != nil || !bytes.Equal(data, large) {
		t.Errorf("NewReader returned %d bytes and %v, expected the %d that were written", len(data), err, len(large))
	}
	require.NoError(t, errors.Join(store.Delete(ctx, "a"), store.Delete(ctx, "a")))
	if _, err := store.Read(ctx, "a", 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Read of a deleted object returned %v, expected fs.ErrNotExist", err)
	}
	requireNames(t, store, "", "b", "c")
	checkStagedObjects(t, root.Join("staged"))
}

func checkStagedObjects(t *testing.T, store Store) {
	ctx, data := t.Context(), bytes.Repeat([]byte("0123456"), partBytes/3)
	cancelled, cancel := context.WithCancel(ctx)
	create, createAgain, createOther, createCancelled := store.Stage(ctx, "a", data), store.Stage(ctx, "a", data), store.Stage(ctx, "a", data[1:]), store.Stage(cancelled, "b", data)
	cancel()
	requireNames(t, store, "")
	require.NoError(t, errors.Join(create(), createAgain()))
	if otherErr, cancelledErr := createOther(), createCancelled(); !errors.Is(otherErr, fs.ErrExist) || !errors.Is(cancelledErr, context.Canceled) {
		t.Errorf("got the errors %v and %v, expected fs.ErrExist and context.Canceled", otherErr, cancelledErr)
	}
	requireNames(t, store, "", "a")
	if stored, err := io.ReadAll(NewReader(ctx, store, "a")); err != nil || !bytes.Equal(stored, data) {
		t.Errorf("the staged object has %d bytes (error %v), expected the %d that were written", len(stored), err, len(data))
	}
}

func TestInvalidLocationIsRefused(t *testing.T) {
	for location, expected := range map[string]string{
		"":                         "is empty",
		"ftp://127.0.0.1/backups":  "is not a path",
		"file://backups":           "is not a path",
		"s3://key:hidden@bucket":   "credentials belong in",
		"s3://key:hidden@bucket/%": "is malformed",
		"s3://bucket?endpoint=http://127.0.0.1:1;region=x":                    "are malformed",
		"s3://bucket?endpoint=http://127.0.0.1:1%":                            "are malformed",
		"s3://bucket/a#b?endpoint=http://127.0.0.1:1":                         "has a fragment",
		"s3://bucket?endpoint=":                                               "exactly one value",
		"s3://bucket?endpoint=http://127.0.0.1:1&endpoint=http://127.0.0.1:2": "exactly one value",
		"s3://bucket?endpoints=x":                                             `unknown parameter "endpoints"`,
		"s3://bucket?endpoint=127.0.0.1:1":                                    "is not http://HOST:PORT",
	} {
		if _, err := Open(location); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("Open(%q) returned %v, expected an error with %q and no secret", location, err, expected)
		}
	}
}
