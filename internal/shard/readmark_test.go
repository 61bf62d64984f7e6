package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (c *testCluster) setTombstoneState(deployment version.Deployment, tombstones wire.Timeline_TombstoneState) {
	c.updateSite(c.primary, func(state *wire.SiteState) {
		state.DeploymentVersion, state.Timelines = uint32(deployment), []*wire.Timeline{{Id: state.Mode.Timeline, Tombstones: tombstones}}
	})
}

// newCheckingPrepare returns the part of a transaction that only checks key on this shard.
func (c *testCluster) newCheckingPrepare(key string) *wire.Prepare {
	prepare := c.newCrossShardPrepare()
	prepare.Conditions = newAbsentCondition(key)
	return prepare
}

func (c *testCluster) requireMarkCount(mark kv.ReadMark, expected string) {
	c.t.Helper()
	c.requireValue(string(mark[:]), expected)
}

// Two undecided readers of the same keys must both get their votes, so the marks take no exclusive lock.
func TestReadsLeaveMarksWhileDeletionsAreRecorded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version       version.Deployment
		state         wire.Timeline_TombstoneState
		expectedCount string
	}{
		"recording":           {version.V5, wire.Timeline_RECORDING, "2"},
		"after the recording": {version.V5, wire.Timeline_OBSOLETE, ""},
		"at version 4":        {version.V4, wire.Timeline_RECORDING, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.setTombstoneState(test.version, test.state)
			scanned, votes := kv.PrefixRange([]byte("scanned/")), map[*wire.Prepare]kv.Timestamp{}
			for _, key := range []string{"first", "second"} {
				prepare := c.newCrossShardPrepare(newPut(key, "1"))
				prepare.ReadKeys = [][]byte{[]byte("read"), []byte("checked"), []byte(key)}
				prepare.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: []byte("checked")}, {Kind: pb.Condition_ABSENT, Key: []byte("absent")}}
				prepare.ReadRanges = []*pb.KeyRange{{Start: scanned.Start, End: scanned.End}}
				votes[prepare] = c.requireVote(c.requestVote(prepare), prepared, noFailure)
			}
			for prepare, vote := range votes {
				c.decide(prepare, vote)
			}
			for _, mark := range []kv.ReadMark{
				kv.NewKeyReadMark([]byte("read"), 1), kv.NewKeyReadMark([]byte("checked"), 1), kv.NewKeyReadMark([]byte("absent"), 1), kv.NewRangeReadMark(scanned, 0, 1),
			} {
				c.requireMarkCount(mark, test.expectedCount)
			}
			c.requireMarkCount(kv.NewKeyReadMark([]byte("first"), 1), "")
		})
	}
}

func TestCommitWithoutWritesLeavesNoMark(t *testing.T) {
	c := newCluster(t, 1)
	c.setTombstoneState(version.V5, wire.Timeline_RECORDING)
	prepare := c.newCheckingPrepare("checked")
	prepare.HasNoWrites = true
	c.decide(prepare, c.requireVote(c.requestVote(prepare), prepared, noFailure))
	c.requireMarkCount(kv.NewKeyReadMark([]byte("checked"), 1), "")
}

func TestReadsMarkOnlyTheShardAtLowDiskSpace(t *testing.T) {
	c := newCluster(t, 1)
	c.setTombstoneState(version.V5, wire.Timeline_RECORDING)
	c.waitForLeader(c.primary).log.Stats.LowSpace = true
	c.advance(time.Second)
	prepare := c.newCheckingPrepare("checked")
	c.decide(prepare, c.requireVote(c.requestVote(prepare), prepared, noFailure))
	c.requireMarkCount(kv.NewKeyReadMark([]byte("checked"), 1), "")
	c.requireMarkCount(kv.NewRangeReadMark(kv.Range{}, 0, 1), "1")
}

func TestFullDeltasRefuseReadMarks(t *testing.T) {
	c := newCluster(t, 1)
	c.restartWithMemory(c.getNode(1), 512<<10)
	c.waitUntil("node 1 leads", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(1) })
	c.setTombstoneState(version.V5, wire.Timeline_RECORDING)
	c.getNode(1).env.HoldsJobs = true
	for index := range 50 {
		c.requestVote(c.newPrepare(newPut(fmt.Sprint(index), strings.Repeat("x", 16<<10))))
	}
	c.advance(time.Second)
	c.requireVote(c.requestVote(c.newCheckingPrepare("checked")), aborted, wire.Failure_FAILURE_OVERLOADED)
	prepare := c.newCheckingPrepare("checked")
	prepare.HasNoWrites = true
	c.requireVote(c.requestVote(prepare), prepared, noFailure)
}
