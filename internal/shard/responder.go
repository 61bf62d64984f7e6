package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// responder sends a worker's read results and rejections.
type responder struct {
	env  actor.Env
	self kv.NodeID
	pins *pinTable
	// deliverLocally is Config.DeliverReadResult.
	deliverLocally func(result *wire.ReadResult, now time.Duration) bool
	// spareRead, unless it is nil, is the memory for the worker's next read.
	spareRead *read
}

// sendReadResult returns true if result has been consumed, so that nothing else refers to it.
func (r *responder) sendReadResult(to kv.NodeID, result *wire.ReadResult) bool {
	isConsumed := r.deliverLocally != nil && to == r.self && r.deliverLocally(result, r.env.Now())
	if !isConsumed {
		r.env.Send(to, result)
	}
	return isConsumed
}

// reject answers a request without acting on it. Other messages are dropped.
func (r *responder) reject(from kv.NodeID, message wire.Message, failure wire.Failure) {
	shard := uint32(wire.GetShard(message))
	switch request := message.(type) {
	case *wire.Prepare:
		r.env.Send(from, &wire.Vote{
			Shard: shard, IdHigh: request.IdHigh, IdLow: request.IdLow, Fingerprint: request.Fingerprint, Timeline: request.Timeline, Failure: failure,
		})
	case *wire.Query:
		r.env.Send(from, &wire.Vote{
			Shard: shard, IdHigh: request.IdHigh, IdLow: request.IdLow, Fingerprint: request.Fingerprint, Timeline: request.Timeline, Failure: failure,
		})
	case *wire.Read:
		r.env.Send(from, r.addPinState(&wire.ReadResult{Shard: shard, RequestId: request.RequestId, Failure: failure}, request.Timestamp))
	case *wire.Lock:
		r.env.Send(from, &wire.ReadResult{Shard: shard, RequestId: request.RequestId, Failure: failure})
	case *wire.Pin:
		r.env.Send(from, r.addPinState(&wire.ReadResult{Shard: shard, RequestId: request.RequestId, Failure: failure}, request.Timestamp))
	case *wire.Digest:
		r.env.Send(from, &wire.DigestResult{Shard: shard, RequestId: request.RequestId, Failure: failure})
	}
}

// addPinState completes the refusal of a request for timestamp, and returns it.
func (r *responder) addPinState(result *wire.ReadResult, timestamp uint64) *wire.ReadResult {
	result.HasPin, result.HasPinEnded = r.pins.hasTimestamp(timestamp), r.pins.hasEnded(timestamp)
	return result
}
