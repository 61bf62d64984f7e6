package outagelog

import (
	"math"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

// maxUnpassedEndCount bounds the batch ends that a subscriber remembers while the cut stands still.
const maxUnpassedEndCount = 1024

// subscriber stands for a shard's replica before the primary and the control leader. It implements changestream.Log.
type subscriber struct {
	log      *segmentedLog
	receiver *changestream.Receiver
	// passedEnd is the last batch end at or below the cut, and unpassedEnds has the later ones.
	passedEnd    batchEnd
	unpassedEnds []batchEnd
	reportedCut  kv.Timestamp
	nextReport   time.Duration
}

func newSubscriber(log *segmentedLog, timeline uint64, startProof *wire.ShardProof) *subscriber {
	receiver := changestream.NewReceiver(log.env, changestream.SoleLeadership{}, log.shard, timeline, log.appended.timestamp, log.appended.history)
	if log.appended.history == nil {
		receiver.StartOutageLog(startProof)
	}
	receiver.SetReceivedDigest(log.appended.timestamp, log.appended.digest, false)
	return &subscriber{log: log, receiver: receiver}
}

// DescribeLastCommits implements changestream.Log.
func (*subscriber) DescribeLastCommits() *wire.LastCommits { return nil }

// ResolvedTimestamp implements changestream.Log.
func (s *subscriber) ResolvedTimestamp() kv.Timestamp { return s.log.synced.timestamp }

// IsStale implements changestream.Log.
func (*subscriber) IsStale() bool { return false }

// DescribeHistory implements changestream.Log.
func (s *subscriber) DescribeHistory(first, last kv.Timestamp, commitHashes ...uint64) *wire.History {
	return incarnation.Chain(s.log.synced.history.GetIncarnations()).Describe(first, min(last, s.log.synced.timestamp), commitHashes...)
}

func (s *subscriber) receiveBatch(from kv.NodeID, batch *wire.ChangeBatch) {
	for _, accepted := range s.receiver.Accept(from, batch) {
		s.log.appendBatch(accepted)
	}
}

func (s *subscriber) tick(site Site, nodeUsedBytes int64, isFull bool) {
	log := s.log
	if log.synced.timestamp < site.Cut {
		// The disk has lost batches. A primary that has lost history since would replace them with others.
		log.isBroken = true
	}
	if !log.isBroken {
		freeBytes := math.MaxInt
		if isFull {
			freeBytes = 0
		}
		s.receiver.SetVersion(wire.ToDeploymentVersion(site.State.DeploymentVersion))
		s.receiver.SetSubscription(site.State.Version, false)
		s.receiver.SetReceivedDigest(log.synced.timestamp, log.synced.digest, false)
		s.receiver.SetHistoryEndDigest(log.synced.digest)
		s.receiver.SetDiskSpaceLow(site.IsDiskSpaceLow)
		s.receiver.Tick(s, freeBytes, site.PrimaryNodes)
	}
	newEnds, now := log.takeSyncedEnds(), log.env.Now()
	if len(newEnds) == 0 && site.Cut == s.reportedCut && now < s.nextReport {
		return
	}
	s.reportedCut, s.nextReport = site.Cut, now+timing.ReportRepeatInterval
	s.recordEnds(newEnds, site.Cut)
	report := s.buildReport(site, newEnds)
	report.IsFull, report.IsTruncated, report.NodeUsedBytes = isFull, s.receiver.IsTruncated(), uint64(nodeUsedBytes)
	log.env.Send(kv.NodeID(site.State.FindOpenOutageLog(log.shard).Holder), report)
}

func (s *subscriber) recordEnds(newEnds []batchEnd, cut kv.Timestamp) {
	ends := s.unpassedEnds
	if len(ends) < maxUnpassedEndCount {
		ends = append(ends, newEnds...)
	}
	for ; len(ends) > 0 && ends[0].timestamp <= cut; ends = ends[1:] {
		s.passedEnd = ends[0]
	}
	s.unpassedEnds = ends
}

func (s *subscriber) buildReport(site Site, newEnds []batchEnd) *wire.OutageLogReport {
	log, mode := s.log, site.State.Mode
	positions := &wire.StreamPositions{Timeline: mode.Timeline}
	if len(newEnds) == 0 && log.synced.digest != 0 {
		newEnds = []batchEnd{log.synced}
	}
	for _, end := range newEnds {
		positions.AddPosition(log.shard, end.timestamp, end.digest)
	}
	return &wire.OutageLogReport{LogId: log.id, Positions: positions, IsBroken: log.isBroken, Report: &wire.ShardReport{
		Shard: uint32(log.shard), ModeVersion: mode.Version, Timeline: mode.Timeline,
		ResolvedTimestamp: uint64(log.synced.timestamp), AppliedTimestamp: uint64(min(log.synced.timestamp, site.Cut)),
		AppliedWallTime: s.passedEnd.wallTime, AppliedEarliestWallTime: s.passedEnd.earliestWallTime,
		LastIncarnationId: incarnation.GetLastID(log.synced.history),
	}}
}
