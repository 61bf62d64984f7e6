package sim

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	outageLogCheck = "P6 outage log"
	// defaultOutageLogBytes is far more than a run writes.
	defaultOutageLogBytes = 1 << 30
	loggedCutCountName    = "cut from an outage log"
	outagePageCountName   = "outage log page"
)

// outageMonitor checks the cuts of a standby against what the holders' disks have had. Its zero value is empty.
type outageMonitor struct {
	// logs is keyed by ID.
	logs map[uint64]*storedOutageLog
	// replicaCuts has the highest cut that a node has had without a log of the shard. Restored disks can bring back a log from before it.
	replicaCuts map[timelineShard]uint64
}

type timelineShard struct {
	timeline uint64
	shard    kv.ShardID
}

type storedOutageLog struct {
	// end is how far the holder's disk has had every batch from the log's start on.
	end uint64
	// readBytes has the part of each segment of disk that end covers.
	disk      *disk
	readBytes map[storage.OutageSegmentID]int64
}

func (s *simulation) observeOutageLogs(from *machine, message wire.Message) {
	state := s.monitor.nodeStates[from.settings.ID]
	switch message := message.(type) {
	case *wire.OutageLogPage:
		s.counts[outagePageCountName]++
	case *wire.OutageLogReport:
		// The disk may be lost before the cut that follows from the report.
		if log := state.FindOpenOutageLog(kv.ShardID(message.Report.Shard)); log.GetHolder() == uint32(from.settings.ID) {
			s.readOutageLogEnd(log)
		}
	case *wire.SiteProgress:
		if state.GetMode().GetRole().IsStandby() && message.Timeline == state.Mode.Timeline {
			s.checkLoggedCut(from, state, message.Cut)
		}
	case *wire.SiteState:
		previous := s.monitor.siteStates[message.Site]
		if message.Mode.Role.IsPrimary() && s.monitor.timelines[message.Mode.Timeline] == nil && len(previous.GetOutageLogs()) > 0 {
			s.fail(outageLogCheck, "site %q has become the primary with the outage logs %v", message.Site, previous.OutageLogs)
		}
	}
}

func (s *simulation) checkLoggedCut(from *machine, state *wire.SiteState, cut uint64) {
	m := &s.network.proofs.outages
	if m.replicaCuts == nil {
		m.replicaCuts = map[timelineShard]uint64{}
	}
	for index := range state.Shards {
		key := timelineShard{state.Mode.Timeline, kv.ShardID(index)}
		if log := state.FindOpenOutageLog(key.shard); log == nil {
			m.replicaCuts[key] = max(m.replicaCuts[key], cut)
		} else if cut > max(log.Start, m.replicaCuts[key]) {
			if s.counts[loggedCutCountName]++; s.readOutageLogEnd(log) < cut {
				s.fail(outageLogCheck, "node %d has the cut %d and the outage log {%v}, whose holder has synced only the batches up to %d",
					from.settings.ID, cut, log, s.readOutageLogEnd(log))
			}
		}
	}
}

// readOutageLogEnd reads the new records on the disk of the holder of log, and returns storedOutageLog.end.
func (s *simulation) readOutageLogEnd(log *wire.OutageLog) uint64 {
	m := &s.network.proofs.outages
	if m.logs == nil {
		m.logs = map[uint64]*storedOutageLog{}
	}
	if m.logs[log.Id] == nil {
		m.logs[log.Id] = &storedOutageLog{end: log.Start}
	}
	stored := m.logs[log.Id]
	if current := s.machines[log.Holder-1].disk; current != stored.disk {
		stored.disk, stored.readBytes = current, map[storage.OutageSegmentID]int64{}
	}
	engine := stored.disk.engine
	// An engine in memory returns no errors.
	segments, _ := engine.ListOutageSegments()
	for _, segment := range segments {
		if id := segment.OutageSegmentID; id.LogID == log.Id && stored.readBytes[id] < segment.ByteCount {
			_ = engine.ReadOutageRecords(id, stored.readBytes[id], func(record []byte) bool {
				stored.readBytes[id] += int64(len(record) + storage.OutageRecordOverheadBytes)
				if batch := (&wire.ChangeBatch{}); batch.UnmarshalVT(record) == nil && batch.After <= stored.end {
					stored.end = max(stored.end, batch.UpTo)
				}
				return true
			})
		}
	}
	return stored.end
}

func (m *machine) measureOutageLogs() (byteCount int64) {
	segments, _ := m.disk.engine.ListOutageSegments()
	for _, segment := range segments {
		byteCount += segment.ByteCount
	}
	return byteCount
}

func (s *simulation) getOutageLogBytes() uint64 {
	if s.options.outageLogBytes != nil {
		return *s.options.outageLogBytes
	}
	return defaultOutageLogBytes
}
