package shardstate

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// GetUncheckedEpoch returns zero unless the shard ships nothing because of decisions that a
// rolled-back shard may have caused (H8). It is then the highest epoch among their transaction IDs.
func (s *State) GetUncheckedEpoch() kv.Epoch { return s.uncheckedEpoch }
