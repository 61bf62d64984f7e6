package pebblebase

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// directTable is an open table with its index and filter in memory, so that finding
// a key costs one read of the file. It is immutable.
type directTable struct {
	file         vfs.File
	checksumType block.ChecksumType
	// filter may be nil.
	filter []byte
	// separators holds an upper bound of each block's keys, without the first prefixBytes,
	// which are the same in all keys of the table.
	prefixBytes int
	separators  []byte
	blocks      []dataBlock
}

// dataBlock locates a block in the file, and its separator in directTable.separators.
type dataBlock struct{ offset, length, separatorStart, separatorEnd uint32 }

// blockBuffers is the memory of one lookup.
type blockBuffers struct {
	stored, decoded []byte
	iterator        rowblk.Iter
}

var blockBufferPool = sync.Pool{New: func() any { return new(blockBuffers) }}

// openDirectTable opens the table at path, whose keys are from smallest to largest.
func openDirectTable(fs vfs.FS, path string, smallest, largest []byte, usesFilter bool) (*directTable, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	table := &directTable{file: file, prefixBytes: crbytes.CommonPrefix(smallest, largest)}
	layout, err := table.readLayout()
	if err == nil {
		err = table.readIndex(layout, largest)
	}
	if err == nil && usesFilter && len(layout.Filter) > 0 {
		table.filter, err = table.readBlock(layout.Filter[0].Handle, new(blockBuffers))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return table, nil
}

// borrowedFile is a file that its user does not close.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func (table *directTable) readLayout() (*sstable.Layout, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{table.file})
	if err != nil {
		return nil, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Merger: sumMerger})
	if err != nil {
		return nil, err
	}
	table.checksumType = reader.BlockReader().ChecksumType()
	layout, err := reader.Layout()
	switch {
	case err != nil:
	// Later formats encode keys and values differently.
	case layout.Format != sstable.TableFormatPebblev2 || readable.Size() > math.MaxUint32:
		err = fmt.Errorf("the table has format %s and %d bytes, expected %s and under 4 GiB", layout.Format, readable.Size(), sstable.TableFormatPebblev2)
	case layout.RangeDel.Length > 0:
		err = errors.New("the table has range deletions")
	}
	return layout, errors.Join(err, reader.Close())
}

func (table *directTable) readIndex(layout *sstable.Layout, largest []byte) error {
	var buffers blockBuffers
	var entries rowblk.IndexIter
	table.blocks = make([]dataBlock, 0, len(layout.Data))
	for _, indexHandle := range layout.Index {
		data, err := table.readBlock(indexHandle, &buffers)
		if err == nil {
			err = entries.Init(pebble.DefaultComparer, data, sstable.NoTransforms)
		}
		if err != nil {
			return err
		}
		for valid := entries.First(); valid; valid = entries.Next() {
			separator, start := entries.Separator(), len(table.separators)
			// Pebble shortens the last separator, which may then lack the common prefix.
			if len(table.blocks) == len(layout.Data)-1 {
				separator = largest
			}
			table.separators = append(table.separators, separator[table.prefixBytes:]...)
			handle := layout.Data[len(table.blocks)]
			table.blocks = append(table.blocks, dataBlock{uint32(handle.Offset), uint32(handle.Length), uint32(start), uint32(len(table.separators))})
		}
	}
	table.separators = bytes.Clone(table.separators) // This drops the spare capacity.
	return nil
}

func (table *directTable) getMemoryBytes() int {
	return cap(table.filter) + cap(table.separators) + cap(table.blocks)*int(unsafe.Sizeof(dataBlock{}))
}

// readBlock returns the verified and decompressed block, which is valid until buffers is used again.
func (table *directTable) readBlock(handle block.Handle, buffers *blockBuffers) ([]byte, error) {
	storedBytes := int(handle.Length) + block.TrailerLen
	buffers.stored = slices.Grow(buffers.stored[:0], storedBytes)[:storedBytes]
	if _, err := table.file.ReadAt(buffers.stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(table.checksumType, buffers.stored, handle); err != nil {
		return nil, err
	}
	stored, compression := buffers.stored[:handle.Length], block.CompressionIndicator(buffers.stored[handle.Length])
	if compression == block.NoCompressionIndicator {
		return stored, nil
	}
	decodedBytes, err := block.DecompressedLen(compression, stored)
	if err != nil {
		return nil, err
	}
	buffers.decoded = slices.Grow(buffers.decoded[:0], decodedBytes)[:decodedBytes]
	return buffers.decoded, block.DecompressInto(compression, stored, buffers.decoded)
}

// findEntry returns the newest entry of rowKey, which must be within the table's bounds.
// If there is none, kind is pebble.InternalKeyKindInvalid. value lies in buffers.
func (table *directTable) findEntry(rowKey []byte, buffers *blockBuffers) (kind pebble.InternalKeyKind, value []byte, err error) {
	if table.filter != nil && !bloom.FilterPolicy(bloomBitsPerKey).MayContain(pebble.TableFilter, table.filter, rowKey) {
		return pebble.InternalKeyKindInvalid, nil, nil
	}
	found := table.blocks[sort.Search(len(table.blocks), func(index int) bool {
		candidate := &table.blocks[index]
		return bytes.Compare(table.separators[candidate.separatorStart:candidate.separatorEnd], rowKey[table.prefixBytes:]) >= 0
	})]
	data, err := table.readBlock(block.Handle{Offset: uint64(found.offset), Length: uint64(found.length)}, buffers)
	if err == nil {
		comparer := pebble.DefaultComparer
		err = buffers.iterator.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, data, sstable.NoTransforms)
	}
	if err == nil {
		if entry := buffers.iterator.SeekGE(rowKey, 0); entry != nil && bytes.Equal(entry.K.UserKey, rowKey) {
			return entry.Kind(), entry.InPlaceValue(), nil
		}
	}
	return pebble.InternalKeyKindInvalid, nil, err
}
