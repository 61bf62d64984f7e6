package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A shard on restored disks may lack commits that the other shards have, and closes their timestamps
// all the same. A gateway on another node may not know that yet, so the replica itself refuses.

// isUncheckedPrimary reports whether r has a primary's role on a node that waits for the
// check of restored disks, or in a shard that waits for the fork that follows `node recover`.
func (s *replicaSet) isUncheckedPrimary(r *replica) bool {
	return (s.host.HasUncheckedRestore() || r.state.IsRecovered()) && r.state.Mode().Role.IsPrimary()
}

// isClientRequest leaves out the resolution of transactions, which a fence needs.
func isClientRequest(message wire.Message) bool {
	switch request := message.(type) {
	case *wire.Read, *wire.Prepare, *wire.Pin:
		return true
	case *wire.Lock:
		return !request.Unlock
	}
	return false
}

// isAtUnconfirmedFork reports whether a standby replica has received nothing since its fork. As a former
// primary it claims every commit up to the fork, and the new primary has not checked that yet.
func (r *replica) isAtUnconfirmedFork() bool {
	mode := r.state.Mode()
	return mode.Role.IsStandby() && mode.ForkTimestamp != 0 && uint64(r.state.ResolvedTimestamp()) == mode.ForkTimestamp
}
