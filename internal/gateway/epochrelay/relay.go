// Package epochrelay merges the epoch fetches of a large site. Its N gateways form about √N groups, and one node of
// each fetches for the others, so neither a control node nor a relay answers more than about √N nodes.
//
// Invariant: a relay passes on only the responses to a fetch that it sent after the request had arrived (T1),
// and each epoch once. The gateway checks the majority itself. relay.pml has a model. See journal/epoch-fetches.md.
package epochrelay

import (
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// maxFetchCount bounds the fetches whose responses a relay awaits. A further one replaces the oldest.
	maxFetchCount = 16
	// With maxOverlapCount fetches unanswered, the control nodes are overloaded or the fetches are lost.
	maxOverlapCount = 4
	// sequenceRange is more than a process can use, and too little for two random bases to overlap.
	sequenceRange = 1 << 40
)

type request struct {
	*wire.EpochRelayRequest
	from kv.NodeID
}

// fetch is one round of requests to the control replicas. It has no requests once it has finished.
type fetch struct {
	number    uint64
	requests  []request
	responses wire.EpochResponses
}

// Relay fetches epochs for other gateways. It has no timer and repeats nothing: a gateway without an answer asks the
// control replicas itself. HandleMessages is safe for concurrent use, and the other methods run on the gateway's loop.
type Relay struct {
	env          actor.Env
	readClocks   actor.ClockReader
	sequenceBase uint64

	mutex sync.Mutex
	site  *wire.SiteState
	// voters is from the latest response of a sequencer.
	voters []uint64
	// interval is the age at which an unanswered fetch no longer holds back the next one.
	interval time.Duration
	// waiting has at most one request per node.
	waiting []request
	fetches [maxFetchCount]fetch
	// The fetches in (answeredNumber, startedCount] are in flight.
	startedCount, answeredNumber uint64
	lastStartTime                time.Duration
}

var _ actor.Actor = (*Relay)(nil)

// New returns a Relay that works once it has received a wire.SiteState.
func New(env actor.Env, readClocks actor.ClockReader) *Relay {
	return &Relay{env: env, readClocks: readClocks, sequenceBase: env.Random()}
}

// Receive implements actor.Actor, for the messages that HandleMessages has not seen on a connection's goroutine.
func (r *Relay) Receive(from kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.SiteState:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.site = message
	case *wire.EpochRelayRequest, *wire.EpochResponse:
		for _, envelope := range r.HandleMessages(nil, from, []wire.Message{message}) {
			r.env.Send(envelope.To, envelope.Message)
		}
	}
}

// Tick implements actor.Actor.
func (r *Relay) Tick() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.interval = r.env.GetFlushIntervals().GetRound()
}

// Flush implements actor.Actor.
func (*Relay) Flush() {}

// HandleMessages sets those of one node's messages to nil that are for the relay, and appends what must be sent to output.
func (r *Relay) HandleMessages(output []actor.Envelope, from kv.NodeID, messages []wire.Message) []actor.Envelope {
	if !slices.ContainsFunc(messages, r.isForRelay) {
		return output
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, message := range messages {
		if !r.isForRelay(message) {
			continue
		}
		switch messages[index] = nil; message := message.(type) {
		case *wire.EpochRelayRequest:
			r.addRequest(request{message, from})
		case *wire.EpochResponse:
			output = r.addResponse(output, message)
		}
	}
	return r.maybeStartFetch(output)
}

func (r *Relay) isForRelay(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.EpochRelayRequest:
		return true
	case *wire.EpochResponse:
		return message.Sequence-r.sequenceBase < sequenceRange
	default:
		return false
	}
}

// addRequest replaces the node's previous request, because the answer to a fetch also serves the earlier ones.
func (r *Relay) addRequest(added request) {
	if r.site != nil && r.site.FindMember(uint32(added.from)) != nil {
		r.waiting = append(slices.DeleteFunc(r.waiting, func(known request) bool { return known.from == added.from }), added)
	}
}

func (r *Relay) getFetch(number uint64) *fetch { return &r.fetches[number%maxFetchCount] }

func (r *Relay) maybeStartFetch(output []actor.Envelope) []actor.Envelope {
	if len(r.waiting) == 0 {
		return output
	}
	now, _ := r.readClocks()
	inFlightCount, elapsed := r.startedCount-r.answeredNumber, now-r.lastStartTime
	if inFlightCount > 0 && elapsed < r.interval || inFlightCount >= maxOverlapCount && elapsed < timing.EpochRetransmitInterval {
		return output
	}
	r.startedCount, r.lastStartTime = r.startedCount+1, now
	started := r.getFetch(r.startedCount)
	started.number, started.responses = r.startedCount, started.responses[:0]
	started.requests, r.waiting = r.waiting, started.requests[:0]
	merged := &wire.EpochRequest{Sequence: r.sequenceBase + started.number, ExtraEpochCount: uint32(len(started.requests) - 1), Timeline: r.site.Mode.Timeline}
	for _, waiter := range started.requests {
		if waiter.Timeline == merged.Timeline {
			merged.UsedEpoch = max(merged.UsedEpoch, waiter.UsedEpoch)
		}
	}
	for node := range r.site.ListEpochResponders(r.voters) {
		output = append(output, actor.Envelope{To: node, Message: merged})
	}
	return output
}

// addResponse answers a fetch's requests as soon as its responses prove an epoch.
func (r *Relay) addResponse(output []actor.Envelope, response *wire.EpochResponse) []actor.Envelope {
	number := response.Sequence - r.sequenceBase
	answered := r.getFetch(number)
	if answered.number != number || len(answered.requests) == 0 {
		return output
	}
	if response.Epoch != 0 {
		r.voters = response.Voters
	}
	leader := answered.responses.AddResponse(response)
	if leader == nil {
		return output
	}
	for index, waiter := range answered.requests {
		if waiter.Timeline == leader.Timeline && waiter.UsedEpoch >= leader.Epoch {
			// The relay was on another timeline, and has not named this epoch (T7).
			continue
		}
		for _, received := range answered.responses {
			relayed := received.CloneVT()
			relayed.Sequence, relayed.RequestWallTime, relayed.IsRelayed = waiter.Sequence, waiter.SendWallTime, true
			if relayed.Epoch = 0; received == leader {
				relayed.Epoch = leader.Epoch + uint64(index)
			}
			output = append(output, actor.Envelope{To: waiter.from, Message: relayed})
		}
	}
	answered.requests, r.answeredNumber = answered.requests[:0], max(r.answeredNumber, number)
	return output
}
