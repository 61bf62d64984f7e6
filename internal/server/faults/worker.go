package faults

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxDelayedBatchCount bounds a slowed stream's queue. The stream recovers from dropped batches.
const maxDelayedBatchCount = 1024

// minSleepDuration is the shortest sleep that is accurate enough to stand for the cost of requests.
const minSleepDuration = time.Millisecond

// Worker is a shard worker that can be made slow to serve requests, and whose
// standby replicas can be made slow to receive or to apply.
type Worker struct {
	actor.Actor
	env     actor.Env
	holder  *CommitHolder
	set     Set
	streams map[kv.ShardID]*slowStream
	// deliverProgress delivers the last wire.SiteProgress that was withheld, if there is one.
	deliverProgress func()
	// requestCost is a time.Duration. It changes at once, so that the end of an overload does not wait behind its backlog.
	requestCost atomic.Int64
	// pendingCost is the cost of the requests since the last sleep.
	pendingCost time.Duration
}

// slowStream is the queue in front of a link with limited bandwidth.
type slowStream struct {
	batches []delayedBatch
	// busyUntil is when the last queued batch arrives.
	busyUntil time.Duration
}

type delayedBatch struct {
	from    kv.NodeID
	batch   *wire.ChangeBatch
	arrival time.Duration
}

// WrapWorker returns worker, whose environment is env, without faults.
func WrapWorker(env actor.Env, worker actor.Actor, holder *CommitHolder) *Worker {
	return &Worker{Actor: worker, env: env, holder: holder, streams: make(map[kv.ShardID]*slowStream)}
}

// SetFaults replaces the worker's faults. Any goroutine may call it.
func (w *Worker) SetFaults(set Set) {
	w.requestCost.Store(int64(time.Duration(set.RequestCostMicroseconds) * time.Microsecond))
	w.env.Post(func() {
		w.set = set
		w.Tick()
	})
}

// Receive implements actor.Actor.
func (w *Worker) Receive(from kv.NodeID, message wire.Message) {
	if prepare, isPrepare := message.(*wire.Prepare); isPrepare && prepare.Hold {
		w.holder.recordPrepare(prepare.TxnID(), w.env.Now())
	}
	switch message := message.(type) {
	case *wire.Prepare, *wire.Query, *wire.Read:
		if w.pendingCost += time.Duration(w.requestCost.Load()); w.pendingCost >= minSleepDuration {
			time.Sleep(w.pendingCost)
			w.pendingCost = 0
		}
	case *wire.ChangeBatch:
		if bytesPerSecond, isLimited := w.set.StreamBytesPerSecond[kv.ShardID(message.Shard)]; isLimited {
			w.delayBatch(from, message, bytesPerSecond)
			return
		}
	case *wire.SiteProgress:
		if w.set.ApplyStalled {
			w.deliverProgress = func() { w.Actor.Receive(from, message) }
			return
		}
	}
	w.Actor.Receive(from, message)
}

func (w *Worker) delayBatch(from kv.NodeID, batch *wire.ChangeBatch, bytesPerSecond int) {
	shard := kv.ShardID(batch.Shard)
	if w.streams[shard] == nil {
		w.streams[shard] = new(slowStream)
	}
	if stream := w.streams[shard]; bytesPerSecond > 0 && len(stream.batches) < maxDelayedBatchCount {
		stream.busyUntil = max(stream.busyUntil, w.env.Now()) + time.Duration(len(batch.Commits))*time.Second/time.Duration(bytesPerSecond)
		stream.batches = append(stream.batches, delayedBatch{from, batch, stream.busyUntil})
	}
}

// Tick implements actor.Actor.
func (w *Worker) Tick() {
	for _, shard := range slices.Sorted(maps.Keys(w.streams)) {
		stream := w.streams[shard]
		_, isLimited := w.set.StreamBytesPerSecond[shard]
		for ; len(stream.batches) > 0 && (!isLimited || stream.batches[0].arrival <= w.env.Now()); stream.batches = stream.batches[1:] {
			w.Actor.Receive(stream.batches[0].from, stream.batches[0].batch)
		}
		if !isLimited {
			delete(w.streams, shard)
		}
	}
	if deliver := w.deliverProgress; deliver != nil && !w.set.ApplyStalled {
		w.deliverProgress = nil
		deliver()
	}
	w.Actor.Tick()
}

// Flush implements actor.Actor.
func (w *Worker) Flush() {
	time.Sleep(time.Duration(w.set.BatchDelayMilliseconds) * time.Millisecond)
	w.Actor.Flush()
}
