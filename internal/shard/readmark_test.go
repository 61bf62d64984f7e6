package shard_test

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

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
			c.updateSite(c.primary, func(state *wire.SiteState) {
				state.DeploymentVersion, state.Timelines = uint32(test.version), []*wire.Timeline{{Id: state.Mode.Timeline, Tombstones: test.state}}
			})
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
				kv.NewKeyReadMark([]byte("read")), kv.NewKeyReadMark([]byte("checked")), kv.NewKeyReadMark([]byte("absent")), kv.NewRangeReadMark(scanned, 0, 1),
			} {
				c.requireValue(string(mark[:]), test.expectedCount)
			}
			written := kv.NewKeyReadMark([]byte("first"))
			c.requireValue(string(written[:]), "")
		})
	}
}
