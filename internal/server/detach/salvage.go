package detach

import (
	"bytes"
	"errors"
	"math/big"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A node stops when it reads a damaged table, so a new deployment must have none.

const (
	// searchedKeyBytes is the length of the key prefix to which the end of a damaged range is located.
	searchedKeyBytes = 128
	// scratchShard names a base that no shard uses.
	scratchShard = kv.ControlGroup
)

// dropUnreadableRows replaces the closed base of shard by one with its metadata and its readable rows.
func dropUnreadableRows(engine storage.Engine, shard kv.ShardID) error {
	if err := moveReadableRows(engine, shard, scratchShard); err != nil {
		return err
	}
	return moveReadableRows(engine, scratchShard, shard)
}

func moveReadableRows(engine storage.Engine, from, to kv.ShardID) error {
	source, err := engine.OpenBase(from)
	if err != nil {
		return err
	}
	target, err := engine.OpenBase(to)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	return errors.Join(copyReadableRows(source, target), target.Close(), source.Close(), engine.DestroyBase(from))
}

func copyReadableRows(source, target storage.Base) error {
	view, err := source.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	metadata, err := view.ReadMeta()
	if err != nil {
		return err
	}
	batch, err := target.NewBatch(false)
	if err != nil {
		return err
	}
	defer batch.Abort()
	for next, hasMore := []byte(nil), true; hasMore; next, hasMore = findReadableKey(view, next) {
		scanError := view.Scan(kv.Range{Start: bytes.Clone(next)}, func(row kv.Row) bool {
			next = append(append(next[:0], row.Key...), 0)
			err = batch.Append(storage.Change{Kind: kv.Put, Key: row.Key, Value: row.Value, Version: row.Version})
			return err == nil
		})
		if err != nil {
			return err
		} else if scanError == nil {
			break
		}
	}
	return batch.Commit(view.Timestamp(), metadata)
}

// findReadableKey returns a key just past the damage that a scan has met at failed, or false if the damage has no end.
func findReadableKey(view storage.View, failed []byte) ([]byte, bool) {
	encodeKey := func(number *big.Int) []byte { return number.FillBytes(make([]byte, searchedKeyBytes)) }
	isReadable := func(number *big.Int) bool {
		return view.Scan(kv.Range{Start: encodeKey(number)}, func(kv.Row) bool { return false }) == nil
	}
	prefix, one := make([]byte, searchedKeyBytes), big.NewInt(1)
	copy(prefix, failed)
	low, high := new(big.Int).SetBytes(prefix), new(big.Int)
	// The step doubles, so that the search rarely passes readable rows that lie before further damage.
	for step := big.NewInt(1); ; step.Lsh(step, 1) {
		if high.Add(low, step).BitLen() > 8*searchedKeyBytes {
			return nil, false
		}
		if isReadable(high) {
			break
		}
		low.Set(high)
	}
	for middle := new(big.Int); middle.Sub(high, low).Cmp(one) > 0; {
		if isReadable(middle.Rsh(middle.Add(low, high), 1)) {
			high.Set(middle)
		} else {
			low.Set(middle)
		}
	}
	return encodeKey(high), true
}
