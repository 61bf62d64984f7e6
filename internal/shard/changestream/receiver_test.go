package changestream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestBatchFromTimestampZeroNeedsRefillOnlyWithAnotherDigest(t *testing.T) {
	const acceptedDigest = 7
	for senderDigest, isEqual := range map[uint64]bool{acceptedDigest: true, acceptedDigest + 1: false, 0: false} {
		receiver := NewReceiver(actortest.NewEnv(1), &fakeLeadership{1}, 0, testTimeline, 10, newHistory(1, 10))
		receiver.acceptedDigest = acceptedDigest
		batch := &wire.ChangeBatch{Timeline: testTimeline, UpTo: 20, UpToDigest: senderDigest, History: newHistory(1, 20), FencingToken: receiver.token.current}
		require.Equal(t, isEqual, len(receiver.Accept(primaryNode, batch)) == 1, "digest %d", senderDigest)
		require.Equal(t, !isEqual, receiver.IsTruncated(), "digest %d", senderDigest)
	}
}

func TestScaledReceiverDefersOnlyRoutineAcknowledgments(t *testing.T) {
	for name, test := range map[string]struct {
		source     kv.NodeID
		byteCount  int
		isDeferred bool
	}{
		"small batch": {primaryNode, maxDeferredAckBytes - 1, true},
		"large batch": {primaryNode, maxDeferredAckBytes, false},
		"new source":  {primaryNode + 1, 0, false},
	} {
		s := newStream(1)
		s.receiver.SetIntervalScale(timing.MaxIntervalScale)
		countAcks := func(source kv.NodeID, byteCount int) int {
			s.receiver.Accept(source, &wire.ChangeBatch{Timeline: testTimeline, Commits: make([]byte, byteCount)})
			s.receiver.Tick(s.source, maxWindowBytes, nil)
			return len(actortest.Take[*wire.StreamAck](s.env))
		}
		require.Equal(t, 1, countAcks(primaryNode, 0), name)
		s.env.Clock += timing.StreamAckInterval
		require.Equal(t, test.isDeferred, countAcks(test.source, test.byteCount) == 0, name)
		s.env.Clock += (timing.MaxIntervalScale - 1) * timing.StreamAckInterval
		require.Equal(t, 1, countAcks(test.source, 0), name)
	}
}
