// Package rowdiff moves a storage row diff between nodes. The target pulls one
// part at a time, so a transfer needs bounded memory, survives lost messages and
// goes no faster than the target can stage it.
package rowdiff

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const maxExportCount = 4

// JobRunner runs job in the background and then done on the loop, as actor.Env.Go does.
type JobRunner func(job, done func())

// Offer is the state that a source serves in one transfer.
type Offer struct {
	// Snapshot is closed when the transfer ends.
	Snapshot interface {
		NewExport() *storage.Export
		Close()
	}
	// InitialPosition and WallTimes are passed to the target with every response.
	InitialPosition *wire.LogPosition
	WallTimes       *wire.RefillWallTimes
	// History and TargetEndDigest are passed with the first response.
	History         *wire.History
	TargetEndDigest uint64
	// EncodeMeta, if not nil, is passed to storage.Export.ReplaceMeta.
	EncodeMeta func() []storage.Meta
	// OnProgress is called for every new request and every probe.
	OnProgress func()
	// OutlastsOutage keeps the transfer open for timing.DiffOutageTimeout, unless another one needs its slot or has the same target.
	OutlastsOutage bool
}

// Source serves the transfers of one replica.
type Source struct {
	env     actor.Env
	runJob  JobRunner
	scratch *wire.Scratch
	exports []*export
}

type export struct {
	Offer
	id            uint64
	target        kv.NodeID
	isWithinSite  bool
	rows          *storage.Export
	sequence      uint64
	lastUse       time.Duration
	transmission  uint32
	nextKeepAlive time.Duration
	isFinished    bool
	// isServing is set while a job uses the snapshot.
	isServing bool
	// fragmented is the body whose fragments are being sent, or nil.
	fragmented []byte
}

// fillBody gives response the fragment of body that request asks for.
func (e *export) fillBody(response *wire.DiffResponse, request *wire.DiffRequest, body []byte) {
	response.Body = body[min(int(request.FragmentOffset), len(body)):]
	if limit := int(request.FragmentBytes); limit > 0 && len(response.Body) > limit*3/2 {
		response.Body, response.RemainingBytes, e.fragmented = response.Body[:limit], uint32(len(response.Body)-limit), body
	}
}

// NewSource returns a source without transfers. Its jobs compress with clones of scratch.
func NewSource(env actor.Env, runJob JobRunner, scratch *wire.Scratch) *Source {
	return &Source{env: env, runJob: runJob, scratch: scratch}
}

// Serve answers request. For a new transfer it calls makeOffer, which may decline.
func (s *Source) Serve(from kv.NodeID, request *wire.DiffRequest, makeOffer func() (Offer, bool)) {
	if s.isProbe(request) {
		s.answerProbe(from, request)
		return
	}
	e := s.findOrOpenExport(from, request, makeOffer)
	switch {
	case e == nil && request.Sequence > 0:
		s.env.Send(from, newResponse(request))
		return
	case e == nil:
		return
	case request.Sequence == 0:
		e.isFinished = true
		return
	case e.isServing || request.Sequence < e.sequence:
		return
	case request.Sequence > e.sequence:
		e.sequence = request.Sequence
		if request.FragmentOffset == 0 {
			e.fragmented = nil
		}
		e.OnProgress()
	}
	e.transmission = request.Transmission
	s.sendResponse(from, e, request)
}

func (s *Source) sendResponse(to kv.NodeID, e *export, request *wire.DiffRequest) {
	response, startTime := newResponse(request), s.env.Now()
	response.InitialPosition, response.WallTimes = e.InitialPosition, e.WallTimes
	if request.Sequence == 1 {
		response.History, response.TargetEndDigest = e.History, e.TargetEndDigest
	}
	body := e.fragmented
	var err error
	send := func() {
		e.isServing, e.lastUse = false, s.env.Now()
		response.ServiceUs = uint64((e.lastUse - startTime).Microseconds())
		if err == nil {
			response.BaseBytes = uint64(e.rows.EstimateBaseBytes())
			e.fillBody(response, request, body)
		} else {
			s.env.Logger().Error("cannot serve a row diff", "shard", request.Shard, "node", to, "error", err)
		}
		s.env.Send(to, response)
	}
	if body != nil {
		send()
		return
	}
	scratch := s.scratch.Clone()
	e.isServing = true
	s.runJob(func() {
		switch body, err = e.rows.Serve(request.Body); {
		case err != nil:
		case e.isWithinSite && e.rows.IsServingImage():
			// A second compression saves about 2%, which is worth its time only between the sites.
			body = wire.EncodeLiteral(body)
		default:
			body = scratch.Compress(nil, body)
		}
	}, send)
}

func newResponse(request *wire.DiffRequest) *wire.DiffResponse {
	return &wire.DiffResponse{Shard: request.Shard, TransferId: request.TransferId, Sequence: request.Sequence}
}

func (s *Source) isProbe(request *wire.DiffRequest) bool {
	e := s.findExport(request.TransferId)
	isRepeated := e != nil && request.Sequence == e.sequence && request.Transmission <= e.transmission
	return request.Transmission != 0 && (isRepeated || len(request.Body) == 0 && request.FragmentOffset == 0)
}

func (s *Source) answerProbe(from kv.NodeID, probe *wire.DiffRequest) {
	e := s.findExport(probe.TransferId)
	if e != nil {
		e.lastUse = s.env.Now()
		e.OnProgress()
	}
	if e != nil && e.lastUse >= e.nextKeepAlive {
		keepAlive := newResponse(probe)
		keepAlive.KeepAlive, e.nextKeepAlive = true, e.lastUse+timing.DiffKeepAliveInterval
		s.env.Send(from, keepAlive)
	}
	if e == nil || !e.isServing {
		answer := newResponse(probe)
		answer.ProbedTransmission = probe.Transmission
		s.env.Send(from, answer)
	}
}

func (s *Source) findExport(id uint64) *export {
	if index := slices.IndexFunc(s.exports, func(e *export) bool { return e.id == id }); index >= 0 {
		return s.exports[index]
	}
	return nil
}

func (s *Source) isIdleFor(e *export, duration time.Duration) bool {
	return !e.isServing && s.env.Now()-e.lastUse >= duration
}

func (s *Source) findOrOpenExport(from kv.NodeID, request *wire.DiffRequest, makeOffer func() (Offer, bool)) *export {
	if e := s.findExport(request.TransferId); e != nil || request.Sequence != 1 {
		return e
	}
	for _, earlier := range s.exports {
		// A replica fetches one diff at a time. The request may be a delayed one, so the other transfer must still stall.
		earlier.OutlastsOutage = earlier.OutlastsOutage && earlier.target != from
	}
	if len(s.exports) >= maxExportCount {
		s.closeExports(func(e *export) bool { return s.isIdleFor(e, timing.DiffStallTimeout) })
	}
	if len(s.exports) >= maxExportCount {
		return nil
	}
	offer, ok := makeOffer()
	if !ok {
		return nil
	}
	e := &export{Offer: offer, id: request.TransferId, target: from, isWithinSite: request.Timeline == 0, rows: offer.Snapshot.NewExport()}
	if offer.EncodeMeta != nil {
		e.rows.ReplaceMeta(offer.EncodeMeta)
		// The Export frees what the function refers to after its one call.
		e.EncodeMeta = nil
	}
	s.exports = append(s.exports, e)
	return e
}

// Tick releases the snapshots of finished and stalled transfers.
func (s *Source) Tick() {
	s.closeExports(func(e *export) bool {
		return e.isFinished && !e.isServing || s.isIdleFor(e, timing.DiffOutageTimeout) || !e.OutlastsOutage && s.isIdleFor(e, timing.DiffStallTimeout)
	})
}

// ReleaseForSpace ends the stalled transfers within the site, whose snapshots keep tables that merges have replaced.
func (s *Source) ReleaseForSpace() {
	s.closeExports(func(e *export) bool { return e.isWithinSite && s.isIdleFor(e, timing.DiffStallTimeout) })
}

// Close ends all transfers. No job may be running.
func (s *Source) Close() { s.closeExports(func(*export) bool { return true }) }

func (s *Source) closeExports(shouldClose func(*export) bool) {
	s.exports = slices.DeleteFunc(s.exports, func(e *export) bool {
		if !shouldClose(e) {
			return false
		}
		e.rows.Close()
		e.Snapshot.Close()
		return true
	})
}
