package sim

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

const missingProofCheck = "H12 missing proof"

// proofMonitor checks that a missing proof never counts as equality. Its zero value is empty.
type proofMonitor struct {
	timelines map[uint64]*timelineProofs
	// refills has the row diffs between the sites, by transfer ID.
	refills map[uint64]*refillProof
	outages outageMonitor
}

type timelineProofs struct {
	// vectors has every digest vector that a primary has sent.
	vectors []*wire.DigestVector
	// standbyPositions has the highest timestamp at which a standby shard has reported each digest.
	standbyPositions map[shardDigest]uint64
	// primaryReports and standbyReports have the last report of each shard.
	primaryReports, standbyReports map[uint32]*wire.ShardReport
	// checkedUpTo needs no further proof.
	checkedUpTo uint64
}

type shardDigest struct {
	shard  uint32
	digest uint64
}

type refillProof struct {
	targetDigest, sourceDigest uint64
}

func (m *proofMonitor) getTimeline(id uint64) *timelineProofs {
	if m.timelines == nil {
		m.timelines = map[uint64]*timelineProofs{}
	}
	if m.timelines[id] == nil {
		m.timelines[id] = &timelineProofs{
			standbyPositions: map[shardDigest]uint64{}, primaryReports: map[uint32]*wire.ShardReport{}, standbyReports: map[uint32]*wire.ShardReport{},
		}
	}
	return m.timelines[id]
}

func (t *timelineProofs) addStandbyPosition(shard uint32, timestamp, digest uint64) {
	if key := (shardDigest{shard, digest}); digest != 0 {
		t.standbyPositions[key] = max(t.standbyPositions[key], timestamp)
	}
}

func (t *timelineProofs) addReport(report *wire.ShardReport, isStandby bool) {
	if !isStandby {
		t.primaryReports[report.Shard] = report
		return
	}
	t.standbyReports[report.Shard] = report
	t.addStandbyPosition(report.Shard, report.RefillTimestamp, report.RefillDigest)
}

// needsRefill reports whether the checkpoint of some shard's leader is above what its standby has received.
func (t *timelineProofs) needsRefill() bool {
	for shard, report := range t.primaryReports {
		if report.FloorTimestamp > t.standbyReports[shard].GetResolvedTimestamp() {
			return true
		}
	}
	return false
}

func (t *timelineProofs) isProven(timestamp uint64) bool {
	return timestamp <= t.checkedUpTo || slices.ContainsFunc(t.vectors, func(vector *wire.DigestVector) bool {
		if vector.Timestamp < timestamp {
			return false
		}
		for shard, digest := range vector.Digests {
			if t.standbyPositions[shardDigest{uint32(shard), digest}] < timestamp {
				return false
			}
		}
		return true
	})
}

// observeProofs must see message before the monitor adopts a state from it.
func (s *simulation) observeProofs(from *machine, message wire.Message) {
	m, state := &s.network.proofs, s.monitor.nodeStates[from.settings.ID]
	isStandby := state.GetMode().GetRole().IsStandby()
	s.observeOutageLogs(from, message)
	if report, isReport := message.(*wire.OutageLogReport); isReport {
		message = report.Positions
	}
	switch message := message.(type) {
	case *wire.DigestVector:
		t := m.getTimeline(message.Timeline)
		if !slices.Contains(t.vectors[max(len(t.vectors)-1, 0):], message) {
			t.vectors = append(t.vectors, message)
		}
	case *wire.StreamPositions:
		for index, shard := range message.Shards {
			if isStandby && message.Timeline == state.Mode.Timeline {
				m.getTimeline(message.Timeline).addStandbyPosition(shard, message.Timestamps[index], message.Digests[index])
			}
		}
	case *wire.ShardReports:
		for _, report := range message.Reports {
			m.getTimeline(report.Timeline).addReport(report, isStandby)
		}
	case *wire.SiteProgress:
		if isStandby && message.Timeline == state.Mode.Timeline {
			s.checkCutProof(state, "cut", message.Cut)
		}
	case *wire.SiteState:
		isNewTimeline := s.monitor.timelines[message.Mode.Timeline] == nil
		if isStandby && isNewTimeline && message.Mode.Role.IsPrimary() {
			s.checkCutProof(state, "fork", message.Mode.ForkTimestamp)
		}
	case *wire.DiffRequest:
		s.observeRefillRequest(from, state, message)
	case *wire.DiffResponse:
		if refill := m.refills[message.TransferId]; refill != nil && message.History != nil {
			refill.sourceDigest = message.TargetEndDigest
		}
	}
}

func (s *simulation) checkCutProof(state *wire.SiteState, name string, timestamp uint64) {
	t := s.network.proofs.getTimeline(state.Mode.Timeline)
	if timestamp > state.Mode.ForkTimestamp && !t.isProven(timestamp) {
		s.fail(missingProofCheck, "the %s of site %q is at %d, and its shards match no digest vector that reaches it", name, state.Site, timestamp)
	}
	t.checkedUpTo = max(t.checkedUpTo, timestamp)
}

func (s *simulation) observeRefillRequest(from *machine, state *wire.SiteState, request *wire.DiffRequest) {
	m := &s.network.proofs
	if request.Timeline == 0 || len(request.Body) == 0 {
		return
	}
	if m.refills == nil {
		m.refills = map[uint64]*refillProof{}
	}
	refill := m.refills[request.TransferId]
	if refill == nil {
		m.refills[request.TransferId] = &refillProof{targetDigest: request.History.GetEndDigest()}
		return
	}
	body := &diffpb.Request{}
	usesKeyLists := body.UnmarshalVT(request.Body) == nil && body.GetChangedRows() != nil
	if usesKeyLists && (refill.targetDigest == 0 || refill.targetDigest != refill.sourceDigest) {
		s.fail(missingProofCheck, "node %d refills shard %d from the lists of changed keys, with the commit digests %x and %x",
			from.settings.ID, request.Shard, refill.targetDigest, refill.sourceDigest)
	}
}
