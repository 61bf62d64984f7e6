package changestream

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	ackInterval = 50 * time.Millisecond
	// idleAckInterval is well below ackTimeout.
	idleAckInterval = 600 * time.Millisecond
	// maxWindowBytes allows about 20 MB/s per shard at a round trip of 120 ms.
	maxWindowBytes = 4 << 20
	// searchTimeout is the silence after which acknowledgments go to every node
	// of the primary, to find a new leader. An idle shard sends more often.
	searchTimeout  = 200 * time.Millisecond
	searchInterval = 100 * time.Millisecond
	// searchTimePerNode stretches both, so that a large primary that has stalled
	// does not get an acknowledgment per shard and node ten times a second.
	searchTimePerNode = 10 * time.Millisecond
	// restartTimeout is the silence after which the batches in flight are taken
	// as lost. It is long, because on a slow link they are only late.
	restartTimeout = 2 * time.Second
	// minRestartInterval lets the batches of the previous stream drain.
	minRestartInterval = 300 * time.Millisecond
)

// Receiver is the standby's end of a stream, within one timeline.
type Receiver struct {
	env      actor.Env
	shard    kv.ShardID
	timeline uint64

	// accepted is the end of the gap-free run of batches handed to the log.
	accepted    kv.Timestamp
	isTruncated bool
	source      kv.NodeID
	streamID    uint64

	refillTimestamp kv.Timestamp

	lastBatch, lastRestart, nextAck time.Duration
	// lastIdle is the last tick at which the primary was idle, and so expected to be silent.
	lastIdle time.Duration
}

// NewReceiver returns a receiver that continues after received.
func NewReceiver(env actor.Env, shard kv.ShardID, timeline uint64, received kv.Timestamp) *Receiver {
	r := &Receiver{env: env, shard: shard, timeline: timeline, accepted: received}
	r.restart()
	return r
}

func (r *Receiver) restart() { r.streamID, r.lastRestart, r.nextAck = r.env.Random(), r.env.Now(), 0 }

// Accept reports whether batch continues the stream. If so, the caller must append it to the log.
func (r *Receiver) Accept(from kv.NodeID, batch *wire.ChangeBatch) bool {
	if batch.Timeline != r.timeline {
		return false
	}
	r.source, r.lastBatch = from, r.env.Now()
	if kv.Timestamp(batch.After) > r.accepted {
		if r.env.Now()-r.lastRestart >= minRestartInterval {
			r.restart()
		}
		return false
	}
	if batch.Truncated && kv.Timestamp(batch.After) == r.accepted {
		r.isTruncated = true
	}
	if kv.Timestamp(batch.UpTo) <= r.accepted {
		return false
	}
	r.accepted, r.isTruncated = kv.Timestamp(batch.UpTo), false
	return true
}

// IsTruncated reports whether the primary no longer retains the next batch.
func (r *Receiver) IsTruncated() bool { return r.isTruncated }

// GetAccepted returns the end of the batches that have been handed to the log.
func (r *Receiver) GetAccepted() kv.Timestamp { return r.accepted }

// SetRefillTimestamp sets the timestamp that acknowledgments ask the primary to pin, or zero.
func (r *Receiver) SetRefillTimestamp(timestamp kv.Timestamp) { r.refillTimestamp = timestamp }

// GetSource returns the primary node that sent last, or zero.
func (r *Receiver) GetSource() kv.NodeID { return r.source }

// Tick acknowledges received, the end of the batches that are committed in the
// log. freeBytes is what remains of the backlog's budget.
func (r *Receiver) Tick(received kv.Timestamp, freeBytes int, primaryNodes []kv.NodeID, isSiteIdle bool) {
	now := r.env.Now()
	if now-max(r.lastBatch, r.lastRestart) >= restartTimeout {
		r.restart()
	}
	if isSiteIdle {
		r.lastIdle = now
	}
	if now < r.nextAck || isSiteIdle && now.Truncate(idleAckInterval) < r.nextAck {
		return
	}
	ack := &wire.StreamAck{
		Shard: uint32(r.shard), Timeline: r.timeline, Received: uint64(received),
		WindowBytes: uint64(min(max(freeBytes, 0), maxWindowBytes)), StreamId: r.streamID, RefillTimestamp: uint64(r.refillTimestamp),
	}
	searchTime := time.Duration(len(primaryNodes)) * searchTimePerNode
	if r.source != 0 && now-max(r.lastBatch, r.lastIdle) < max(searchTimeout, searchTime) {
		r.env.Send(r.source, ack)
		// All shards of a node acknowledge in the same tick, and share one socket write.
		r.nextAck = now.Truncate(ackInterval) + ackInterval
		return
	}
	for _, node := range primaryNodes {
		r.env.Send(node, ack)
	}
	r.nextAck = now + max(searchInterval, searchTime)
}
