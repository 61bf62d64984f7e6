package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// The replica cannot pass its startup check, because the other voters have lost their disks.
func TestQuorumRecoveryResumesRestoredReplica(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	c.wipe(c.getNode(1))
	c.wipe(c.getNode(2))
	survivor := c.getNode(3)
	c.saveDisk(survivor)(true)
	survivor.log.Append(wal.Batch{Metadata: []wal.Metadata{multiraft.MarkUnresumed(0)}}, nil)
	survivor.log.Sync()
	c.start(survivor)
	c.advance(3 * time.Second)
	require.True(t, multiraft.IsUnresumed(survivor.log, 0))
	c.send(survivor, &wire.QuorumRecoveryOrder{LostNodes: []uint32{1, 2}})
	c.waitForVoters(c.primary, 3)
	require.False(t, multiraft.IsUnresumed(survivor.log, 0))
}
