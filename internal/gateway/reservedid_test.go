package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestCommitWithReservedIDIsRefused(t *testing.T) {
	h := newHarness(t)
	_, request := h.newCommit(0)
	const epochBytes = 6
	copy(request.Commit.TransactionId[epochBytes:], "reconcile1")
	h.requireError(h.submitWithoutEpoch(request), pb.Error_INVALID_ARGUMENT, "is reserved")
}
