package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRetransmittedDigestRequestStartsNoSecondJob(t *testing.T) {
	c := newCluster(t, 1)
	c.writeRows(0, 3)
	n, at := c.getNode(1), uint64(c.issueTimestamp())
	c.send(n, &wire.Pin{Timestamp: at, Timeline: c.primary.state.Mode.Timeline, TtlMs: 5000})
	c.waitUntil("the snapshot is pinned", 3*time.Second, func() bool { return take[*wire.ReadResult](c) != nil })
	for _, requestID := range []uint64{1, 2, 1, 2} {
		n.worker.Receive(gatewayNode, &wire.Digest{RequestId: requestID, Timestamp: at})
	}
	c.advance(time.Second)
	resultCount := 0
	for result := take[*wire.DigestResult](c); result != nil; result = take[*wire.DigestResult](c) {
		if resultCount++; result.RowCount != 3 {
			t.Fatalf("got the digest {%v}, expected 3 rows", result)
		}
	}
	if resultCount != 2 {
		t.Fatalf("got %d digests for 2 requests", resultCount)
	}
}
