package membase

import (
	"bytes"
	"hash/crc32"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// lookup implements storage.Lookup. Its keys decide how many steps it takes and how it ends, so that the simulator runs every path.
type lookup struct {
	state            *state
	keys             [][]byte
	pendingStepCount uint32
	wouldBlock       bool
}

// NewLookup implements storage.AsyncView.
func (s *state) NewLookup(keys [][]byte) (storage.Lookup, bool) {
	hash := crc32.ChecksumIEEE(bytes.Join(keys, nil))
	return &lookup{state: s, keys: keys, pendingStepCount: hash % 3, wouldBlock: hash%2 == 0}, true
}

func (l *lookup) RunStep(notify func(), visit func(keyIndex int, row kv.Row)) storage.LookupStatus {
	switch {
	case l.pendingStepCount > 0:
		l.pendingStepCount--
		notify()
		return storage.LookupPending
	case l.wouldBlock || l.state.Get(l.keys, visit) != nil:
		return storage.LookupWouldBlock
	}
	return storage.LookupFinished
}
