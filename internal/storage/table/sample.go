package table

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// SampleKey returns the key of the entry that lies at fraction, in [0, 1), of the blocks that may have keys of r.
// So evenly spaced fractions select each entry in proportion to its size. The key can be outside r.
func (t *Table) SampleKey(r kv.Range, fraction float64) ([]byte, error) {
	offset := t.index.findBlock(r.Start).offset + int64(fraction*float64(t.EstimateBytes(r)))
	block := t.index.findBlockBefore(offset + 1)
	it := t.NewIterator(nil, RandomAccess)
	defer it.Close()
	if it.block = block; !it.openBlock() {
		return nil, it.err
	}
	followingBytes := int64(len(it.cursor.unread)) * (block.getEnd() - offset - 1) / int64(block.byteCount)
	for it.cursor.next() && int64(len(it.cursor.unread)) > followingBytes {
	}
	return bytes.Clone(it.cursor.key), nil
}
