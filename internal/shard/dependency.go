package shard

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxLinearSearchCount is the number of keys up to which searching a transaction's mutations is cheaper than indexing them.
const maxLinearSearchCount = 16

// encodeParticipants returns kv.Commit.Participants for request. The result may alias buffer.
func encodeParticipants(buffer []byte, request *wire.Prepare) kv.ShardList {
	dependency := kv.Conditional
	switch {
	case len(request.ReadKeys)+len(request.ReadRanges)+len(request.Conditions)+len(request.CheckedKeys) == 0:
		dependency = kv.Unconditional
	case readsOnlyWrittenKeys(request):
		dependency = kv.ConditionalOnWrittenKeys
	}
	return kv.ShardList(request.Participants).WithDependency(buffer, dependency)
}

// readsOnlyWrittenKeys reports whether request writes every key of its reads and conditions. A commit stores only
// its writes, so only then can `reconcile apply` find out whether those still hold after a failover has lost it.
func readsOnlyWrittenKeys(request *wire.Prepare) bool {
	if len(request.ReadRanges) > 0 {
		return false
	}
	written := writtenKeys{mutations: request.Mutations}
	if len(request.ReadKeys)+len(request.Conditions) > maxLinearSearchCount {
		written.index = map[string]bool{}
		for mutation := range written.mutations.All() {
			written.index[string(mutation.Key)] = true
		}
	}
	for _, key := range request.ReadKeys {
		if !written.contains(key) {
			return false
		}
	}
	for _, condition := range request.Conditions {
		if !written.contains(condition.Key) {
			return false
		}
	}
	return true
}

// writtenKeys is the set of the keys of mutations. index is nil, or has all of them.
type writtenKeys struct {
	mutations kv.Mutations
	index     map[string]bool
}

func (w writtenKeys) contains(key []byte) bool {
	if w.index != nil {
		return w.index[string(key)]
	}
	for mutation := range w.mutations.All() {
		if bytes.Equal(mutation.Key, key) {
			return true
		}
	}
	return false
}
