package sim

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// comparedBase is the stored data of a replica that has compared its rows with the kept history in order to export them.
type comparedBase struct {
	shard kv.ShardID
	view  storage.View
}

// openBaseView returns the durable rows of shard on the disk of m. The view is immutable, and needs no Close.
func (s *simulation) openBaseView(m *machine, shard kv.ShardID) storage.View {
	base, err := m.disk.engine.Clone().OpenBase(shard)
	if err != nil {
		s.fail("setup", "open the base of shard %d: %v", shard, err)
	}
	view, err := base.NewView()
	if err != nil {
		s.fail("setup", "read the base of shard %d: %v", shard, err)
	}
	return view
}

func (s *simulation) observeComparison(from *machine, request *wire.DiffRequest) {
	if !request.IsComparison {
		return
	}
	shard := kv.ShardID(request.Shard)
	if compared := (comparedBase{shard, s.openBaseView(from, shard)}); !slices.Contains(s.monitor.comparedBases, compared) {
		s.monitor.comparedBases = append(s.monitor.comparedBases, compared)
	}
}

// mayHaveUnlistedDeletion is P8's case of stored data that cannot tell: a compared base lacks key, and has dropped lists of changed keys.
func (s *simulation) mayHaveUnlistedDeletion(key []byte) bool {
	return slices.ContainsFunc(s.monitor.comparedBases, func(compared comparedBase) bool {
		if compared.shard != kv.ShardOfKey(key, s.scenario.deployment.ShardCount) || compared.view.GetKeyHistoryStart() == 0 {
			return false
		}
		hasRow := false
		if err := compared.view.Get([][]byte{key}, func(int, kv.Row) { hasRow = true }); err != nil {
			s.fail("setup", "read %q from the base of shard %d: %v", key, compared.shard, err)
		}
		return !hasRow
	})
}
