package shard

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestClosedReplicaServesSnapshotsOnlyIfRetired(t *testing.T) {
	local, env := newTestShard(t)
	set := snapshotSet{localShard: local, table: &pinTable{}}
	startJob := func() wire.Failure {
		defer env.Flush(idleActor{})
		return set.startJob(0, 0, func(*storage.Snapshot) error { return nil }, func() {})
	}
	set.table.add(&wire.PinRecord{Id: 1, TtlMs: 1000}, 0)
	requireEqual(t, "the failure while open", startJob(), wire.Failure_FAILURE_NONE)
	local.isClosed = true
	requireEqual(t, "the failure after closing", startJob(), wire.Failure_FAILURE_NOT_LEADER)
	set.isRetired = true
	requireEqual(t, "the failure after retiring", startJob(), wire.Failure_FAILURE_NONE)
	set.table.removeExpired(time.Second)
	requireEqual(t, "the failure after the TTL", startJob(), wire.Failure_FAILURE_EXPIRED)
}
