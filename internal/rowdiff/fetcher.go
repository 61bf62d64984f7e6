package rowdiff

import (
	"errors"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// retransmitTimeout doubles with each repetition of a request.
	retransmitTimeout = time.Second
	// pacerBytesPerSecond leaves disk and network bandwidth for commits.
	pacerBytesPerSecond = 48 << 20
)

// Reasons why a transfer fails. It can be started again.
var (
	ErrDeclined    = errors.New("the source declined the row diff")
	ErrSourceStale = errors.New("the source's base is stale")
	ErrStalled     = errors.New("the row diff stalled")
)

// Pacer limits the combined rate of the transfers that share it.
type Pacer struct{ nextRequest time.Duration }

func (p *Pacer) charge(now time.Duration, byteCount int) {
	p.nextRequest = max(p.nextRequest, now-time.Second) + time.Duration(byteCount)*time.Second/pacerBytesPerSecond
}

// Transfer describes one diff for a Fetcher.
type Transfer struct {
	Source kv.NodeID
	// Request is the template of every request. It names the shard.
	Request *wire.DiffRequest
	// Import is aborted by the Fetcher if the transfer fails.
	Import *storage.Import
	Pacer  *Pacer
	// OnResponse is called for each accepted response.
	OnResponse func(*wire.DiffResponse)
	// OnPause, if not nil, is called before each request, which then waits for Fetcher.Resume.
	OnPause func()
	// OnDone is called once: with nil when Import is complete.
	OnDone func(error)
}

// Fetcher stages one row diff from another node.
type Fetcher struct {
	env      actor.Env
	runJob   JobRunner
	transfer Transfer

	id       uint64
	sequence uint64
	// request is the unanswered request. It is nil while a job runs, and at the end.
	request      *wire.DiffRequest
	isPaused     bool
	nextSend     time.Duration
	sendCount    int
	lastProgress time.Duration
}

// StartFetcher begins transfer.
func StartFetcher(env actor.Env, runJob JobRunner, transfer Transfer) *Fetcher {
	f := &Fetcher{env: env, runJob: runJob, transfer: transfer, id: env.Random()}
	f.advance(nil)
	return f
}

// Receive stages a response.
func (f *Fetcher) Receive(response *wire.DiffResponse) {
	switch {
	case f.request == nil || response.TransferId != f.id || response.Sequence != f.sequence:
	case response.Stale:
		f.finish(ErrSourceStale)
	case len(response.Body) == 0:
		f.finish(ErrDeclined)
	default:
		f.transfer.Pacer.charge(f.env.Now(), len(response.Body))
		f.transfer.OnResponse(response)
		f.advance(response.Body)
	}
}

// advance stages responseBody, if there is one, and prepares the next request.
func (f *Fetcher) advance(responseBody []byte) {
	f.request = nil
	var requestBody []byte
	var err error
	f.runJob(func() { requestBody, err = stageResponse(f.transfer.Import, responseBody) }, func() {
		if err != nil || requestBody == nil {
			f.finish(err)
			return
		}
		f.sequence++
		f.request = f.newRequest(f.sequence)
		f.request.Body = requestBody
		if f.isPaused = f.transfer.OnPause != nil; f.isPaused {
			f.transfer.OnPause()
		} else {
			f.Resume()
		}
	})
}

// Resume sends the next request.
func (f *Fetcher) Resume() {
	f.nextSend, f.sendCount, f.isPaused = f.transfer.Pacer.nextRequest, 0, false
	f.lastProgress = max(f.env.Now(), f.nextSend)
	f.Tick()
}

// stageResponse returns the next request, or nil if the import is complete. It blocks.
func stageResponse(target *storage.Import, compressed []byte) ([]byte, error) {
	if compressed != nil {
		body, err := new(wire.Scratch).Decompress(compressed)
		if err == nil {
			err = target.Accept(body)
		}
		if err != nil || target.IsComplete() {
			return nil, err
		}
	}
	return target.NextRequest()
}

func (f *Fetcher) newRequest(sequence uint64) *wire.DiffRequest {
	request := f.transfer.Request.CloneVT()
	request.TransferId, request.Sequence = f.id, sequence
	return request
}

// Tick sends a request that is due, and detects a stall.
func (f *Fetcher) Tick() {
	switch now := f.env.Now(); {
	case f.request == nil || f.isPaused:
	case now-f.lastProgress >= stallTimeout:
		f.finish(ErrStalled)
	case now >= f.nextSend:
		f.env.Send(f.transfer.Source, f.request)
		f.nextSend = now + retransmitTimeout<<f.sendCount
		f.sendCount++
	}
}

func (f *Fetcher) finish(err error) {
	f.request = nil
	f.env.Send(f.transfer.Source, f.newRequest(0))
	if err == nil {
		f.transfer.OnDone(nil)
		return
	}
	f.runJob(f.transfer.Import.Abort, func() { f.transfer.OnDone(err) })
}
