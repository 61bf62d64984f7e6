package shard_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLowDiskSpaceLimitsLoggedReads(t *testing.T) {
	t.Parallel()
	longKey := strings.Repeat("k", 2000)
	for name, test := range map[string]struct {
		isCritical, isRefused bool
		readKey, deletedKey   string
	}{
		"no writes":                           {readKey: "read", isRefused: true},
		"no writes, a long job key":           {readKey: kv.JobKeyPrefix + longKey, isRefused: true},
		"critical, the check of a job":        {isCritical: true, readKey: kv.JobKeyPrefix + "delete"},
		"a delete with large reads":           {readKey: longKey, deletedKey: "deleted"},
		"critical, a delete with small reads": {isCritical: true, readKey: "read", deletedKey: "deleted"},
		"critical, a delete of its read key":  {isCritical: true, readKey: longKey, deletedKey: longKey},
		"critical, a delete with large reads": {isCritical: true, readKey: longKey, deletedKey: "deleted", isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			stats := &c.waitForLeader(c.primary).log.Stats
			stats.LowSpace, stats.CriticalSpace = true, test.isCritical
			c.advance(time.Second)
			prepare := c.newCrossShardPrepare()
			prepare.ReadKeys, prepare.HasNoWrites = [][]byte{[]byte(test.readKey)}, test.deletedKey == ""
			if !prepare.HasNoWrites {
				prepare.Mutations = kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Delete, Key: []byte(test.deletedKey)})
			}
			if test.isRefused {
				c.requireVote(c.requestVote(prepare), aborted, wire.Failure_FAILURE_LOW_DISK_SPACE)
			} else {
				c.requireVote(c.requestVote(prepare), prepared, noFailure)
			}
		})
	}
}

func TestDeletesAtLowSpaceStayWithinAShareOfIt(t *testing.T) {
	const keyBytes = 4000
	c := newCluster(t, 1)
	stats := &c.waitForLeader(c.primary).log.Stats
	stats.LowSpace, stats.FreeBytes = true, 6*keyBytes
	c.advance(time.Second)
	newDeletion := func(fills ...byte) *wire.Prepare {
		prepare := c.newCrossShardPrepare()
		for _, fill := range fills {
			prepare.Mutations = kv.Mutations(prepare.Mutations).Append(kv.Mutation{Kind: kv.Delete, Key: bytes.Repeat([]byte{fill}, keyBytes)})
		}
		return prepare
	}
	c.requireVote(c.requestVote(newDeletion('a', 'b')), aborted, wire.Failure_FAILURE_LOW_DISK_SPACE)
	c.requireVote(c.requestVote(newDeletion('c')), prepared, noFailure)
}
