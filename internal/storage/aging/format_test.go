package main

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// BenchmarkTableFormats writes the same rows in Pebble's format and in that of package table.
func BenchmarkTableFormats(b *testing.B) {
	var changes []storage.Change
	w := newWorkload(1, 1)
	for kind := declaration; kind < rowKindCount; kind++ {
		for index := range 4000 * rowsPerFiveIDs[kind] {
			change := w.newChange(kind, index*5/rowsPerFiveIDs[kind])
			change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
			changes = append(changes, change)
		}
	}
	var output objstorage.MemObj
	var buffer bytes.Buffer
	for name, write := range map[string]func() int{
		"pebble": func() int {
			output.Abort()
			writer := sstable.NewWriter(&output, sstable.WriterOptions{
				TableFormat: sstable.TableFormatPebblev2, BlockSize: 10 << 10, FilterPolicy: bloom.FilterPolicy(11), Compression: sstable.SnappyCompression,
			})
			var value []byte
			for _, change := range changes {
				value = append(binary.LittleEndian.AppendUint64(value[:0], uint64(change.Version)), change.Value...)
				_ = writer.Set(change.Key, value)
			}
			_ = writer.Close()
			return len(output.Data())
		},
		"table": func() int {
			buffer.Reset()
			writer := table.NewWriter(&buffer)
			for _, change := range changes {
				_ = writer.Add(change)
			}
			_ = writer.Finish(11)
			return buffer.Len()
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(write())/float64(len(changes)), "B/row")
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(changes)), "ns/row")
		})
	}
}
