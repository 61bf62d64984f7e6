package rowdiff

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	// A probe repeats a request of up to maxProbeBodyBytes, in case that was lost.
	maxProbeBodyBytes = 1 << 10
	// noTransmission is in a probe that only keeps the transfer open.
	noTransmission = math.MaxUint32
)

// Reasons why a transfer fails. It can be started again.
var (
	ErrDeclined    = errors.New("the source declined the row diff")
	ErrSourceStale = errors.New("the source's base is stale")
	ErrStalled     = errors.New("the row diff stalled")
)

// Transfer describes one diff for a Fetcher.
type Transfer struct {
	Source kv.NodeID
	// Request is the template of every request. It names the shard.
	Request *wire.DiffRequest
	// Import is aborted by the Fetcher if the transfer fails.
	Import *storage.Import
	Pacer  *Pacer
	// MayWait, if not nil, reports whether a silent source is still the best one. The transfer then outlasts an outage.
	MayWait func() bool
	// OnResponse is called for each accepted response.
	OnResponse func(*wire.DiffResponse)
	// OnPause, if not nil, is called before each request with a body, which then waits for Fetcher.Resume.
	OnPause func()
	// OnDone is called once: with nil when Import is complete.
	OnDone func(error)
}

// Fetcher stages one row diff from another node. It repeats a request only once a probe has shown
// that the request or its response was lost, so a slow link carries no response twice.
type Fetcher struct {
	env      actor.Env
	runJob   JobRunner
	transfer Transfer
	flow     flow
	// maxPartBytes is the initial ResponseBytes of the Import.
	maxPartBytes int
	isStopped    bool

	id       uint64
	sequence uint64
	// request is the body of the next or the unanswered request. It is nil while a job runs, for a fragment, and at the end.
	request []byte
	// fragments holds the start of a response, of which remainingBytes have not arrived.
	fragments      []byte
	remainingBytes int
	// partBytes is the size of the response that the next or the unanswered request asks for.
	partBytes int
	// transmissionCount is zero unless request has been sent.
	transmissionCount uint32
	firstSend         time.Duration
	// lastHeard is the later of firstSend and the last keep-alive.
	lastHeard time.Duration
	// nextProbe is zero before the first request is sent.
	nextProbe time.Duration
}

// StartFetcher begins transfer.
func StartFetcher(env actor.Env, runJob JobRunner, transfer Transfer) *Fetcher {
	f := &Fetcher{env: env, runJob: runJob, transfer: transfer, id: env.Random(), maxPartBytes: int(transfer.Import.ResponseBytes)}
	transfer.Pacer.addFlow(&f.flow)
	f.advance(nil, 0)
	return f
}

// Receive stages a response.
func (f *Fetcher) Receive(response *wire.DiffResponse) {
	switch now := f.env.Now(); {
	case f.transmissionCount == 0 || response.TransferId != f.id || response.Sequence != f.sequence:
	case response.Stale:
		f.finish(ErrSourceStale)
	case response.KeepAlive:
		f.lastHeard = now
	case response.ProbedTransmission == f.transmissionCount:
		f.sendRequest()
	case response.ProbedTransmission != 0:
	case len(response.Body) == 0:
		f.finish(ErrDeclined)
	default:
		// The latency of a repeated request is unknown, and stays zero.
		var latency time.Duration
		if f.transmissionCount == 1 {
			latency = max(now-f.firstSend-time.Duration(response.ServiceUs)*time.Microsecond, time.Microsecond)
		}
		f.transfer.Pacer.completeExchange(&f.flow, len(response.Body), latency, now)
		f.transfer.OnResponse(response)
		f.acceptBody(response, latency)
	}
}

// acceptBody stages a complete response, or asks for its next fragment.
func (f *Fetcher) acceptBody(response *wire.DiffResponse, latency time.Duration) {
	if f.fragments == nil && response.RemainingBytes == 0 {
		f.advance(response.Body, latency)
		return
	}
	f.transfer.Pacer.adjustWindow(&f.flow, len(response.Body), latency)
	f.fragments, f.remainingBytes = append(f.fragments, response.Body...), int(response.RemainingBytes)
	if f.remainingBytes == 0 {
		f.advance(f.fragments, 0)
		return
	}
	f.request, f.transmissionCount, f.partBytes = nil, 0, min(f.transfer.Pacer.getPartBytes(), f.remainingBytes)
	f.sequence++
	f.Resume()
}

// advance stages responseBody, if there is one, and prepares the next request.
func (f *Fetcher) advance(responseBody []byte, latency time.Duration) {
	sentBytes := len(f.request)
	f.request, f.fragments, f.transmissionCount, f.partBytes = nil, nil, 0, min(f.transfer.Pacer.getPartBytes(), f.maxPartBytes)
	f.transfer.Import.ResponseBytes = uint32(f.partBytes)
	var requestBody []byte
	var receivedBytes int
	var err error
	f.runJob(func() { requestBody, receivedBytes, err = stageResponse(f.transfer.Import, responseBody) }, func() {
		f.transfer.Pacer.adjustWindow(&f.flow, sentBytes+receivedBytes, latency)
		if err != nil || requestBody == nil {
			f.finish(err)
			return
		}
		f.sequence++
		f.request = requestBody
		if f.transfer.OnPause != nil {
			f.transfer.OnPause()
		} else {
			f.Resume()
		}
	})
}

// Resume sends the next request, as soon as the Pacer allows.
func (f *Fetcher) Resume() {
	if !f.isStopped {
		f.transfer.Pacer.enqueue(&f.flow, len(f.request)+f.partBytes, f.sendRequest, f.env.Now())
	}
}

func (f *Fetcher) sendRequest() {
	now := f.env.Now()
	if f.transmissionCount == 0 {
		f.firstSend, f.lastHeard = now, now
	}
	f.transmissionCount++
	request := f.newRequest(f.sequence)
	f.fillRequest(request)
	request.Transmission, f.nextProbe = f.transmissionCount, now+timing.DiffRetransmitTimeout
	f.env.Send(f.transfer.Source, request)
}

// stageResponse returns the next request, or nil if the import is complete, and the response's uncompressed size. It blocks.
func stageResponse(target *storage.Import, compressed []byte) (request []byte, byteCount int, err error) {
	var body []byte
	if compressed != nil {
		if body, err = (&wire.Scratch{MayAliasInput: true}).Decompress(compressed); err == nil {
			err = target.Accept(body)
		}
	}
	if err == nil && !target.IsComplete() {
		request, err = target.NextRequest()
	}
	return request, len(body), err
}

func (f *Fetcher) newRequest(sequence uint64) *wire.DiffRequest {
	request := f.transfer.Request.CloneVT()
	request.TransferId, request.Sequence = f.id, sequence
	return request
}

func (f *Fetcher) fillRequest(request *wire.DiffRequest) {
	request.Body, request.FragmentOffset, request.FragmentBytes = f.request, uint32(len(f.fragments)), uint32(f.partBytes)
}

// Tick sends the requests and probes that are due, and detects a stall.
func (f *Fetcher) Tick() {
	now := f.env.Now()
	f.transfer.Pacer.sendWaiting(now)
	switch isAwaitingResponse := f.transmissionCount > 0; {
	case f.isStopped || f.nextProbe == 0:
	case isAwaitingResponse && f.isStalled(now):
		f.finish(ErrStalled)
	case now < f.nextProbe:
	default:
		f.sendProbe()
	}
}

func (f *Fetcher) sendProbe() {
	probe := f.newRequest(f.sequence)
	probe.Transmission, f.nextProbe = cmp.Or(f.transmissionCount, noTransmission), f.env.Now()+timing.DiffRetransmitTimeout
	if f.transmissionCount > 0 && len(f.request) <= maxProbeBodyBytes {
		f.fillRequest(probe)
	}
	f.env.Send(f.transfer.Source, probe)
}

func (f *Fetcher) isStalled(now time.Duration) bool {
	mayWait := f.transfer.MayWait != nil && f.transfer.MayWait()
	return now-f.firstSend >= timing.DiffOutageTimeout || now-f.lastHeard >= timing.DiffStallTimeout && !mayWait
}

// Stop sends no further request, and releases the source's snapshot. It does not abort the Import.
func (f *Fetcher) Stop() {
	if !f.isStopped {
		f.request, f.transmissionCount, f.isStopped = nil, 0, true
		f.transfer.Pacer.removeFlow(&f.flow)
		f.env.Send(f.transfer.Source, f.newRequest(0))
	}
}

// MaybeCancel fails the transfer with reason if it is waiting for a response. The caller must repeat the call until OnDone.
func (f *Fetcher) MaybeCancel(reason error) {
	if f.transmissionCount > 0 {
		f.finish(reason)
	}
}

func (f *Fetcher) finish(err error) {
	f.Stop()
	if err == nil {
		f.transfer.OnDone(nil)
		return
	}
	f.runJob(f.transfer.Import.Abort, func() { f.transfer.OnDone(err) })
}
