package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A full commit archive admits a commit without writes, so only such a commit may omit its read marks, and it must.
func TestPreparesSayWhetherAnyShardWrites(t *testing.T) {
	for _, writesShardOne := range []bool{false, true} {
		h := newHarness(t)
		_, request := h.newCommit(1)
		if !writesShardOne {
			request.Commit.Mutations = nil
		}
		request.Commit.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: findKey(0)}, {Kind: pb.Condition_ABSENT, Key: findKey(1)}}
		h.submit(request)
		for _, sent := range takeMessages[*wire.Prepare](h, 2) {
			require.Equal(t, !writesShardOne, sent.Message.HasNoWrites)
		}
	}
}

func TestFullArchiveRefusesDeletionOfEmptyRange(t *testing.T) {
	h := newHarness(t, withDeploymentVersion(version.V5))
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, FullArchiveNode: 2})
	result := h.submit(h.newRangeDeleteCommit("a", "b"))
	h.answerReads(nil)
	h.requireError(result, pb.Error_THROTTLED, "no disk space left")
}
