package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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
