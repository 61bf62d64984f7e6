package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// maxArchivedDigestCount covers the end of a standby's log and its refill, also while two of its leaders alternate.
const maxArchivedDigestCount = 8

// archivedDigests caches commit digests below a replica's checkpoint, where the commits are final.
type archivedDigests struct {
	// points has a zero digest for each timestamp that the archive does not cover.
	points    []shardstate.DigestPoint
	isReading bool
	// pinned is at the timestamp of the last refillPin, which a checkpoint can pass without an archive.
	pinned         shardstate.DigestPoint
	pinnedTimeline uint64
}

func (a *archivedDigests) setPinnedPoint(timeline uint64, point shardstate.DigestPoint) {
	if point.Digest != 0 {
		a.pinned, a.pinnedTimeline = point, timeline
	}
}

func (a *archivedDigests) addPoint(point shardstate.DigestPoint) {
	a.points = append(a.points[max(len(a.points)+1-maxArchivedDigestCount, 0):], point)
}

// findCommitDigest is like shardstate.State.ComputeCommitDigest, but also searches the digest window and the commit archive.
// That takes a job. isFinal is false until it has ended, and the caller must then ask again.
func (s *localShard) findCommitDigest(timestamp kv.Timestamp, cursor *shardstate.DigestPoint) (digest uint64, isFinal bool) {
	if digest := s.state.ComputeCommitDigest(timestamp, cursor); digest != 0 || timestamp == 0 || timestamp >= s.state.CheckpointTimestamp() {
		return digest, true
	}
	if digest := s.state.GetDigestWindow().FindDigest(timestamp); digest != 0 {
		return digest, true
	}
	archived := &s.archivedDigests
	if archived.pinned.Timestamp == timestamp && s.isOnTimeline(archived.pinnedTimeline) {
		return archived.pinned.Digest, true
	}
	if index := slices.IndexFunc(archived.points, func(point shardstate.DigestPoint) bool { return point.Timestamp == timestamp }); index >= 0 {
		return archived.points[index].Digest, true
	}
	if archived.isReading {
		return 0, false
	}
	readDigest := s.state.NewArchivedDigestReader(timestamp)
	if readDigest == nil {
		return 0, true
	}
	point := shardstate.DigestPoint{Timestamp: timestamp}
	var err error
	archived.isReading = true
	s.jobs.runInfallible(func() { point.Digest, err = readDigest() }, func() {
		if err != nil {
			s.env.Logger().Warn("cannot read a commit digest from the archive", "shard", s.shard, "timestamp", timestamp, "error", err)
		}
		archived.isReading = false
		archived.addPoint(point)
	})
	return 0, false
}

// findExpectedDigest is findCommitDigest for the standby's position. If this history has never shipped
// that position, another one has, and an unknown digest would let a refill remove that one's commits.
func (s *localShard) findExpectedDigest(position kv.Timestamp, cursor *shardstate.DigestPoint) (digest uint64, isFinal bool) {
	if digest, isFinal = s.findCommitDigest(position, cursor); digest == 0 && position < s.state.CheckpointTimestamp() && s.state.IsUnshipped(position) {
		digest = shardstate.UnshippedDigest
	}
	return digest, isFinal
}

func (s *localShard) getDigestPoint(timestamp kv.Timestamp) shardstate.DigestPoint {
	return shardstate.DigestPoint{Timestamp: timestamp, Digest: s.state.ComputeCommitDigest(timestamp, &shardstate.DigestPoint{})}
}
