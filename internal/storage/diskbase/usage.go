package diskbase

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// EstimateRangeBytes returns the size of keys in the tables of each open base. It may read from the disk.
func (engine *Engine) EstimateRangeBytes(keys kv.Range) (map[kv.ShardID]int64, error) {
	byShard := map[kv.ShardID]int64{}
	for _, b := range engine.listOpenBases() {
		if b.state.Load().hasLevels() {
			return nil, ErrNotMigrated
		}
		if !b.beginUse() {
			continue
		}
		byteCount, err := b.tree.EstimateRangeBytes(keys)
		if b.endUse(); err != nil {
			return nil, err
		}
		byShard[b.shard] = max(byShard[b.shard], byteCount)
	}
	return byShard, nil
}
