package multiraft

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// A restored replica is unresumed until it passes its startup check as a voter, or recovers its group's quorum. One that
// its group has removed stays unresumed: it returns as a learner, so no quorum ever depends on what its disk has forgotten.
// The mark outlives the replica. Its removal is logged before the replica's first vote, and before that of the suspect mark.

func formatUnresumedKey(group kv.ShardID) string { return fmt.Sprintf("raft/unresumed/%d", group) }

// MarkUnresumed returns the metadata that makes IsUnresumed true. It must be logged together with MarkSuspect.
func MarkUnresumed(group kv.ShardID) wal.Metadata {
	return wal.Metadata{Key: formatUnresumedKey(group), Value: []byte{1}}
}

// ClearUnresumed returns the metadata that makes IsUnresumed false.
func ClearUnresumed(group kv.ShardID) wal.Metadata {
	return wal.Metadata{Key: formatUnresumedKey(group)}
}

// IsUnresumed reports whether the replica of group has not resumed as a voter since MarkUnresumed.
func IsUnresumed(log wal.Log, group kv.ShardID) bool {
	return log.GetMetadata(formatUnresumedKey(group)) != nil
}
