package diskread

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDirectWriterAcceptsAnyAlignment(t *testing.T) {
	data := allocateAligned(3 * maxAlignment)
	rand.Read(data)
	for name, writes := range map[string][][]byte{
		"short tail":        {data, data[:100], data},
		"unaligned address": {data, data[1 : 1+maxAlignment], data},
	} {
		path := filepath.Join(t.TempDir(), "table")
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		writer, _ := NewDirectWriter(file)
		for _, part := range writes {
			_, writeErr := writer.Write(part)
			err = errors.Join(err, writeErr)
		}
		content, readErr := os.ReadFile(path)
		if err := errors.Join(err, readErr, file.Close()); err != nil || !bytes.Equal(content, bytes.Join(writes, nil)) {
			t.Errorf("%s: the file has %d bytes that differ from those written: %v", name, len(content), err)
		}
	}
}
