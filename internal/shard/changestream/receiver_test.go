package changestream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestBatchFromTimestampZeroNeedsRefillOnlyWithAnotherDigest(t *testing.T) {
	const acceptedDigest = 7
	for senderDigest, isEqual := range map[uint64]bool{acceptedDigest: true, acceptedDigest + 1: false, 0: false} {
		receiver := NewReceiver(actortest.NewEnv(1), &fakeLeadership{1}, 0, testTimeline, 10, newHistory(1, 10))
		receiver.version, receiver.acceptedDigest = version.V4, acceptedDigest
		batch := &wire.ChangeBatch{Timeline: testTimeline, UpTo: 20, UpToDigest: senderDigest, History: newHistory(1, 20), FencingToken: receiver.token.current}
		require.Equal(t, isEqual, len(receiver.Accept(primaryNode, batch)) == 1, "digest %d", senderDigest)
		require.Equal(t, !isEqual, receiver.IsTruncated(), "digest %d", senderDigest)
	}
}
