package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// LoadState returns the newest state that the node of log has seen, or nil if it has seen none.
func LoadState(log wal.Log) (*wire.SiteState, error) {
	snapshot, err := loadSnapshot(log, knownStateKey)
	return snapshot.GetState(), err
}
