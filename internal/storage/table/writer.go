package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Writer encodes one table. Its memory is four to eight bytes per entry, and one block.
type Writer struct {
	frames     frameWriter
	block      blockBuilder
	filter     filterBuilder
	compressor compressor
	// pipeline is nil unless other goroutines compress the blocks and use frames.
	pipeline *pipeline
	// separator is that of the open block.
	lastKey, separator []byte
}

// NewWriter returns a Writer that makes one call of output.Write per block.
func NewWriter(output io.Writer) *Writer {
	return &Writer{frames: frameWriter{output: output}}
}

// UseSeveralCores makes a new Writer about twice as fast, for a little more CPU time and 4 MiB of memory.
func (writer *Writer) UseSeveralCores() { writer.pipeline = &pipeline{frames: &writer.frames} }

// GetWrittenBytes returns the bytes that have been passed to the output.
func (writer *Writer) GetWrittenBytes() int64 { return writer.frames.byteCount.Load() }

// Add copies change into the table. Keys must be strictly ascending.
func (writer *Writer) Add(change *storage.Change) error {
	isFirst := len(writer.filter.keys) == 0
	if !isFirst && bytes.Compare(change.Key, writer.lastKey) <= 0 {
		return fmt.Errorf("key %q is not above the previous key %q", change.Key, writer.lastKey)
	}
	if change.Kind < kv.Put || change.Kind > kv.Add {
		return fmt.Errorf("change of key %q has the unknown kind %d", change.Key, change.Kind)
	}
	// A large value gets its own block, so that lookups of its neighbours do not read it.
	if len(change.Value) >= targetBlockBytes {
		if err := writer.finishBlock(); err != nil {
			return err
		}
	}
	if isFirst {
		writer.separator = bytes.Clone(change.Key)
	} else if writer.block.entryCount == 0 {
		writer.separator = append(writer.separator[:0], change.Key[:crbytes.CommonPrefix(writer.lastKey, change.Key)+1]...)
	}
	writer.block.add(change, writer.lastKey)
	writer.filter.add(change.Key, writer.lastKey)
	writer.lastKey = append(writer.lastKey[:0], change.Key...)
	if writer.block.isFull() {
		return writer.finishBlock()
	}
	return nil
}

func (writer *Writer) finishBlock() error {
	if writer.block.entryCount == 0 {
		return nil
	}
	writer.block.entryCount = 0
	if writer.pipeline != nil {
		return writer.pipeline.addBlock(writer.separator, writer.block.data)
	}
	return writer.frames.writeBlock(writer.separator, writer.block.data, writer.compressor.compress(writer.block.data))
}

// WaitForOutput returns once no other goroutine writes to the output. It must precede closing that without Finish.
func (writer *Writer) WaitForOutput() error {
	if writer.pipeline == nil {
		return nil
	}
	return writer.pipeline.flush()
}

// Finish completes a table that has at least one entry.
func (writer *Writer) Finish(filterBitsPerKey int) error {
	err := cmp.Or(writer.finishBlock(), writer.WaitForOutput())
	var sections footer
	if err == nil {
		sections.filter, err = writer.frames.writeFrame(writer.filter.build(filterBitsPerKey), nil)
	}
	if err == nil {
		sections.index, err = writer.frames.writeFrame(writer.frames.index.encode(writer.lastKey), nil)
	}
	if err == nil {
		_, err = writer.frames.writeFrame(sections.encode(), nil)
	}
	return err
}

// frameWriter appends frames to a table, and indexes its blocks.
type frameWriter struct {
	output    io.Writer
	byteCount atomic.Int64
	index     indexBuilder
	buffer    []byte
}

func (w *frameWriter) writeBlock(separator, content, compressed []byte) error {
	written, err := w.writeFrame(content, compressed)
	w.index.add(separator, written)
	return err
}

func (w *frameWriter) writeFrame(content, compressed []byte) (extent, error) {
	offset := w.byteCount.Load()
	w.buffer = appendFrame(w.buffer[:0], offset, content, compressed)
	w.byteCount.Add(int64(len(w.buffer)))
	_, err := w.output.Write(w.buffer)
	return extent{offset: offset, byteCount: len(w.buffer)}, err
}

// footer is the last frame of a table, of one frameUnit. Its content is three uint64:
// formatVersion and the offsets of the filter and the index.
type footer struct{ filter, index extent }

const (
	formatVersion = 1
	footerBytes   = 24
)

func (f footer) encode() []byte {
	data := binary.LittleEndian.AppendUint64(nil, formatVersion)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, uint64(f.filter.offset)), uint64(f.index.offset))
}

// decodeFooter decodes the verified content of the frame at offset.
func decodeFooter(data []byte, offset int64) (footer, error) {
	if len(data) != footerBytes {
		return footer{}, fmt.Errorf("%w: the footer has %d bytes, expected %d", ErrCorrupt, len(data), footerBytes)
	}
	if version := binary.LittleEndian.Uint64(data); version > formatVersion {
		return footer{}, fmt.Errorf("the table has format version %d, but this binary supports at most %d", version, formatVersion)
	}
	filterOffset, indexOffset := int64(binary.LittleEndian.Uint64(data[8:])), int64(binary.LittleEndian.Uint64(data[16:]))
	return footer{filter: extent{filterOffset, int(indexOffset - filterOffset)}, index: extent{indexOffset, int(offset - indexOffset)}}, nil
}
