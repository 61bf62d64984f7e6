package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestForkIsNamedOnlyIfTheProofHoldsThere(t *testing.T) {
	const abandoned, fork = 6, 60
	for _, status := range []wire.Changes_Status{wire.Changes_FOUND, wire.Changes_EXPIRED} {
		for _, test := range []struct{ incarnation, proof, expectedFork uint64 }{
			{testIncarnation, 2 * testIncarnation, fork},
			{testIncarnation, 1, 0},
			// The site has dropped the incarnations at the fork.
			{0, 0, 0},
		} {
			f := newFixture(t)
			f.site.Timelines = []*wire.Timeline{{Id: abandoned}, {Id: testTimeline, ForkTimestamp: fork}}
			f.editReply = func(_ kv.NodeID, request *wire.FetchChanges, reply *wire.Changes) bool {
				require.EqualValues(t, fork, request.After)
				reply.Status, reply.PreviousIncarnation = status, test.incarnation
				return true
			}
			opened := f.open(newResumeRequest(abandoned, test.proof, 90))
			f.requireNext(opened, 0, pb.Error_HISTORY_DIVERGED)
			require.Equal(t, test.expectedFork, opened.failure.ForkTimestamp, "%v %+v", status, test)
		}
	}
}

// Both shards change their leader above timestamp 110, and the confirmed cut is 100.
func TestTokenProvesForkBelowChangeOfLeader(t *testing.T) {
	const promoted, lastOfFirstLeader, secondIncarnation = 8, 110, 12
	readToken := func(f *fixture, request *pb.WatchRequest, ends ...kv.Timestamp) []byte {
		f.site.DeploymentVersion = uint32(version.V5)
		f.editReply = func(_ kv.NodeID, request *wire.FetchChanges, reply *wire.Changes) bool {
			if request.After < lastOfFirstLeader {
				reply.UpTo = lastOfFirstLeader
			} else if reply.Incarnation = secondIncarnation; request.After > lastOfFirstLeader {
				reply.PreviousIncarnation = secondIncarnation
			}
			return true
		}
		request.Unconfirmed = true
		opened := f.open(request)
		for _, end := range ends {
			f.requireNext(opened, end, 0)
		}
		return opened.position.EncodeToken()
	}
	token := readToken(newFixture(t), &pb.WatchRequest{Timeline: testTimeline, AcceptsLongTokens: true}, lastOfFirstLeader, 150)
	shortToken := readToken(newFixture(t), &pb.WatchRequest{Timeline: testTimeline}, lastOfFirstLeader, 150)
	require.Equal(t, newResumeRequest(testTimeline, 2*secondIncarnation, 150).ResumeToken, shortToken)
	require.Equal(t, token, readToken(newFixture(t), &pb.WatchRequest{ResumeToken: token, AcceptsLongTokens: true}, 150), "after a resumption")
	confirmed := newFixture(t)
	confirmed.setCut(lastOfFirstLeader + 1)
	require.Len(t, readToken(confirmed, &pb.WatchRequest{ResumeToken: token, AcceptsLongTokens: true}, lastOfFirstLeader+51), len(shortToken))

	// The second fork has the first leaders too, so the token is of disks that were rolled back below it.
	for fork, expectedFork := range map[uint64]uint64{lastOfFirstLeader: lastOfFirstLeader, lastOfFirstLeader + 1: 0} {
		f := newFixture(t)
		f.site.Mode.Timeline, f.site.Timelines = promoted, []*wire.Timeline{{Id: testTimeline}, {Id: promoted, ForkTimestamp: fork}}
		f.env.Deliver(f.hub, 1, &wire.SiteProgress{Timeline: promoted, Cut: 200, Watermark: 200})
		opened := f.open(&pb.WatchRequest{ResumeToken: token})
		f.requireNext(opened, 0, pb.Error_HISTORY_DIVERGED)
		require.Equal(t, expectedFork, opened.failure.ForkTimestamp)
	}
}
