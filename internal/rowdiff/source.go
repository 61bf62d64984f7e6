// Package rowdiff moves a storage row diff between nodes. The target pulls one
// part at a time, so a transfer needs bounded memory, survives lost messages and
// goes no faster than the target can stage it.
package rowdiff

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// stallTimeout ends a transfer that makes no progress, on both sides.
	stallTimeout   = 10 * time.Second
	maxExportCount = 4
)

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
	// History is passed with the first response.
	History *wire.History
	// OnProgress is called for every new request.
	OnProgress func()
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
	id       uint64
	rows     *storage.Export
	sequence uint64
	expiry   time.Duration
	// isServing is set while a job uses the snapshot.
	isServing bool
}

// NewSource returns a source without transfers. Its jobs compress with clones of scratch.
func NewSource(env actor.Env, runJob JobRunner, scratch *wire.Scratch) *Source {
	return &Source{env: env, runJob: runJob, scratch: scratch}
}

// Serve answers request. For a new transfer it calls makeOffer, which may decline.
func (s *Source) Serve(from kv.NodeID, request *wire.DiffRequest, makeOffer func() (Offer, bool)) {
	response := &wire.DiffResponse{Shard: request.Shard, TransferId: request.TransferId, Sequence: request.Sequence}
	e := s.findOrOpenExport(request, makeOffer)
	switch {
	case e == nil && request.Sequence > 0:
		s.env.Send(from, response)
		return
	case e == nil || e.isServing || request.Sequence > 0 && request.Sequence < e.sequence:
		return
	case request.Sequence == 0:
		e.expiry = 0
		return
	case request.Sequence > e.sequence:
		e.sequence, e.expiry = request.Sequence, s.env.Now()+stallTimeout
		e.OnProgress()
	}
	e.isServing, response.InitialPosition, response.WallTimes = true, e.InitialPosition, e.WallTimes
	if request.Sequence == 1 {
		response.History = e.History
	}
	var err error
	scratch := s.scratch.Clone()
	s.runJob(func() {
		var body []byte
		if body, err = e.rows.Serve(request.Body); err == nil {
			response.Body = scratch.Compress(nil, body)
		}
	}, func() {
		e.isServing, e.expiry = false, max(e.expiry, s.env.Now()+stallTimeout/2)
		if err != nil {
			s.env.Logger().Error("cannot serve a row diff", "shard", request.Shard, "node", from, "error", err)
		}
		s.env.Send(from, response)
	})
}

func (s *Source) findOrOpenExport(request *wire.DiffRequest, makeOffer func() (Offer, bool)) *export {
	if i := slices.IndexFunc(s.exports, func(e *export) bool { return e.id == request.TransferId }); i >= 0 {
		return s.exports[i]
	}
	if request.Sequence != 1 || len(s.exports) >= maxExportCount {
		return nil
	}
	offer, ok := makeOffer()
	if !ok {
		return nil
	}
	e := &export{Offer: offer, id: request.TransferId, rows: offer.Snapshot.NewExport()}
	s.exports = append(s.exports, e)
	return e
}

// Tick releases the snapshots of finished and stalled transfers.
func (s *Source) Tick() {
	s.closeExports(func(e *export) bool { return !e.isServing && e.expiry <= s.env.Now() })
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
