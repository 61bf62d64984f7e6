package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const localGapEnd = 40

// openAtGap opens a feed whose commits up to localGapEnd no local replica has. editRemoteReply is the fixture's editReply for the other site.
func (f *fixture) openAtGap(editRemoteReply func(node kv.NodeID, reply *wire.Changes) bool) *Feed {
	f.editReply = func(node kv.NodeID, _ *wire.FetchChanges, reply *wire.Changes) bool {
		if node >= remoteNode {
			return editRemoteReply(node, reply)
		}
		if reply.After < localGapEnd {
			reply.Status, reply.UpTo = wire.Changes_EXPIRED, localGapEnd
		}
		return true
	}
	return f.open(&pb.WatchRequest{Timeline: testTimeline})
}

func TestFeedAsksEveryRemoteNodeBeforeItExpires(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount kv.NodeID
		roundTrip time.Duration
		// isSilent applies to all remote nodes but the last, which has the commits if hasHolder is set.
		isSilent, hasHolder bool
	}{
		"silent nodes":  {7, 0, true, true},
		"distant nodes": {24, 300 * time.Millisecond, false, true},
		"cut link":      {7, 0, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, last := newFixture(t), remoteNode+test.nodeCount-1
			for node := remoteNode + 1; node <= last; node++ {
				f.site.Members = append(f.site.Members, &wire.Member{Id: uint32(node), Site: "west"})
			}
			type delayedReply struct {
				node  kv.NodeID
				reply *wire.Changes
				dueAt time.Duration
			}
			var inFlight []delayedReply
			opened := f.openAtGap(func(node kv.NodeID, reply *wire.Changes) bool {
				if node != last {
					reply.Status = wire.Changes_NO_REPLICA
				}
				if !test.isSilent || node == last && test.hasHolder {
					inFlight = append(inFlight, delayedReply{node, reply, f.env.Clock + test.roundTrip})
				}
				return false
			})
			for deadline := f.env.Clock + 2*timing.FeedSourceTimeout; f.env.Clock < deadline; f.answerAndTick() {
				for ; len(inFlight) > 0 && inFlight[0].dueAt <= f.env.Clock; inFlight = inFlight[1:] {
					f.env.Deliver(f.hub, inFlight[0].node, inFlight[0].reply)
				}
			}
			if test.hasHolder {
				f.requireNext(opened, 100, 0)
			} else {
				require.Equal(t, pb.Error_HISTORY_EXPIRED, opened.failure.GetCode())
				require.True(t, opened.failure.HasUnreachableSource)
			}
		})
	}
}

func TestFeedIsStalledWhileOtherSiteDefersItsRequests(t *testing.T) {
	for _, isReadingLog := range []bool{false, true} {
		f, isPending := newFixture(t), true
		opened := f.openAtGap(func(_ kv.NodeID, reply *wire.Changes) bool {
			if isPending {
				if reply.Status = wire.Changes_PENDING; !isReadingLog {
					reply.UpTo = 0
				}
			}
			return true
		})
		f.requireNext(opened, 0, 0)
		// A consumer that leaves a stalled feed would discard the progress of a log reader.
		require.Equal(t, !isReadingLog, opened.IsStalled())
		isPending = false
		f.requireNext(opened, localGapEnd, 0)
		require.False(t, opened.IsStalled())
	}
}
