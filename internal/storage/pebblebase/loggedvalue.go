package pebblebase

import (
	"encoding/binary"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const (
	// loggedValueFlag in a row's version means that a log index replaces its value.
	loggedValueFlag     kv.Timestamp = 1 << 63
	minLoggedValueBytes              = 64
)

// resolveRow decodes a stored row, and reads its value from the log if it is there.
func (b *base) resolveRow(key, stored []byte) (kv.Row, error) {
	row, err := decodeRow(key, stored)
	if err != nil || row.Version&loggedValueFlag == 0 {
		return row, err
	}
	row.Version &^= loggedValueFlag
	row.Value, err = b.engine.options.ReadLoggedValue(b.shard, binary.LittleEndian.Uint32(row.Value), key, row.Version)
	return row, err
}
