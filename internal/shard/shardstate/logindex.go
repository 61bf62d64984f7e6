package shardstate

import (
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

const (
	// maxSeekPointCount keeps a checkpoint's state small enough to need no file of its own, at about 50 bytes per point.
	maxSeekPointCount = 64
	// maxOverriddenVoteCount is far above what leader changes cause. Beyond it, the index starts anew.
	maxOverriddenVoteCount = 1024
	// initialLogIndex precedes the first entry of a group.
	initialLogIndex = 1
)

// logIndex holds what a Replay cannot derive from the entries that it reads. Checkpoints
// share its slices, so they are only appended to or replaced.
type logIndex struct {
	seekPoints      []*wire.SeekPoint
	forks           []*wire.Mode
	overriddenVotes []*wire.OverriddenVote
	// pending becomes a seek point once its timestamp is known and resolved.
	pending *wire.SeekPoint
	// lastMissedVote is the vote of the last prepare that was undecided at pending's position, or zero once all are decided.
	lastMissedVote kv.Timestamp
}

func (index *logIndex) encode() *wire.LogIndex {
	return &wire.LogIndex{SeekPoints: index.seekPoints, Forks: index.forks, OverriddenVotes: index.overriddenVotes}
}

func decodeLogIndex(encoded *wire.LogIndex) logIndex {
	return logIndex{seekPoints: encoded.GetSeekPoints(), forks: encoded.GetForks(), overriddenVotes: encoded.GetOverriddenVotes()}
}

// UpdateLogIndex forgets the entries below firstIndex, and works toward the next seek point.
// The state must be that of appliedIndex.
func (s *State) UpdateLogIndex(firstIndex, appliedIndex uint64) {
	index := &s.logIndex
	index.trim(firstIndex)
	// A replay that began after a recovery record would ignore the fetched commits.
	if s.staleness != nil || s.recovery != nil {
		return
	}
	s.advanceSeekPoint()
	if count := len(index.seekPoints); index.pending != nil || count > 0 && index.seekPoints[count-1].LogIndex >= appliedIndex {
		return
	}
	// A replay misses the earlier close records too, and a feed dates its commits by them.
	index.pending = &wire.SeekPoint{LogIndex: appliedIndex, Timestamp: uint64(max(s.closed, s.resolved, s.lastCommit)), Mode: s.mode}
	if count := len(s.prepares.queue); count > 0 {
		index.lastMissedVote = s.prepares.queue[count-1].Timestamp
	}
	s.advanceSeekPoint()
}

// advanceSeekPoint raises the pending point above the commits whose prepares precede it, which a replay misses.
func (s *State) advanceSeekPoint() {
	index := &s.logIndex
	if index.pending == nil {
		return
	}
	if index.lastMissedVote != 0 {
		if oldest := s.prepares.removeDecided(); oldest != nil && oldest.Timestamp <= index.lastMissedVote {
			return
		}
		index.pending.Timestamp, index.lastMissedVote = max(index.pending.Timestamp, uint64(s.lastCommit)), 0
	}
	if timestamp := kv.Timestamp(index.pending.Timestamp); timestamp <= s.resolved {
		index.pending.WallTime, index.pending.PreviousWallTime = s.GetWallTime(timestamp), s.GetPreviousWallTime(timestamp)
		index.seekPoints, index.pending = thinSeekPoints(append(index.seekPoints, index.pending)), nil
	}
}

// thinSeekPoints removes the point that leaves the smallest gap, if there are too many.
// Most feeds start in the recent past, so a gap may grow with the square root of its age.
func thinSeekPoints(points []*wire.SeekPoint) []*wire.SeekPoint {
	if len(points) <= maxSeekPointCount {
		return points
	}
	measureGap := func(index int) float64 {
		start := points[index-1].LogIndex
		return float64(points[index+1].LogIndex-start) / math.Sqrt(float64(points[len(points)-1].LogIndex-start))
	}
	removed := 1
	for index := 2; index < len(points)-1; index++ {
		if measureGap(index) < measureGap(removed) {
			removed = index
		}
	}
	return slices.Concat(points[:removed], points[removed+1:])
}

// ListSeekPoints returns the points from which a log that starts at firstIndex can be replayed. The result is immutable.
func (s *State) ListSeekPoints(firstIndex uint64) []*wire.SeekPoint {
	s.logIndex.trim(firstIndex)
	return s.logIndex.seekPoints
}

func (index *logIndex) trim(firstIndex uint64) {
	for len(index.seekPoints) > 0 && index.seekPoints[0].LogIndex+1 < firstIndex {
		index.seekPoints = index.seekPoints[1:]
	}
	if len(index.seekPoints) == 0 {
		return
	}
	first := index.seekPoints[0]
	for len(index.forks) > 0 && index.forks[0].Version <= first.Mode.GetVersion() {
		index.forks = index.forks[1:]
	}
	for len(index.overriddenVotes) > 0 && index.overriddenVotes[0].LogIndex < first.LogIndex {
		index.overriddenVotes = index.overriddenVotes[1:]
	}
}

// addFork records that mode removes the earlier commits above its fork timestamp.
func (index *logIndex) addFork(mode *wire.Mode) {
	index.seekPoints = slices.DeleteFunc(slices.Clone(index.seekPoints), func(point *wire.SeekPoint) bool { return point.Timestamp > mode.ForkTimestamp })
	index.forks, index.pending, index.lastMissedVote = append(index.forks, mode), nil, 0
}

func (index *logIndex) addOverriddenVote(vote kv.Commit) {
	previous := index.pending
	if count := len(index.seekPoints); previous == nil && count > 0 {
		previous = index.seekPoints[count-1]
	}
	if previous == nil || len(index.overriddenVotes) >= maxOverriddenVoteCount {
		*index = logIndex{}
		return
	}
	index.overriddenVotes = append(index.overriddenVotes, &wire.OverriddenVote{
		Timestamp: uint64(vote.Timestamp), Hash: incarnation.HashCommit(vote), LogIndex: previous.LogIndex,
	})
}
