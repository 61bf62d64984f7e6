package node

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/shard"
)

// The growth of the commit archive is an average over one to two archiveRateWindow, and at first over at least minArchiveRateWindow.
const (
	archiveRateWindow    = time.Minute
	minArchiveRateWindow = time.Second
)

// archiveReporter describes the node's commit archive. It runs on the agent's loop.
type archiveReporter struct {
	stats *shard.Stats
	// maxBytes is Config.CommitArchiveBytes.
	maxBytes    uint64
	getState    func() *wire.SiteState
	old, recent archiveSample
}

type archiveSample struct {
	time             time.Duration
	unprotectedBytes uint64
}

// getStatus returns nil unless the node has or extends an archive. spareBytes is that of wal.Stats.
func (r *archiveReporter) getStatus(spareBytes uint64, now time.Duration) *pb.CommitArchiveStatus {
	current := archiveSample{now, r.stats.UnprotectedBytes.Load()}
	usedBytes := uint64(max(r.stats.ArchiveBytes.Load(), 0))
	if usedBytes == 0 && r.stats.ArchivingCount.Load() == 0 {
		r.old, r.recent = current, current
		return nil
	}
	if now-r.recent.time >= archiveRateWindow {
		r.old, r.recent = r.recent, current
	}
	status := &pb.CommitArchiveStatus{UsedBytes: usedBytes, LimitBytes: computeArchiveLimit(usedBytes+spareBytes, r.getState())}
	if r.maxBytes != 0 {
		status.LimitBytes = min(status.LimitBytes, r.maxBytes)
	}
	// Checkpoints can be minutes apart, so the rate is that of the commits, at the compression ratio so far.
	rate := float64(current.unprotectedBytes-r.old.unprotectedBytes) / max(now-r.old.time, minArchiveRateWindow).Seconds()
	if archivedBytes := r.stats.ArchivedBytes.Load(); archivedBytes > 0 {
		rate *= float64(r.stats.ArchiveRecordBytes.Load()) / float64(archivedBytes)
	}
	status.BytesPerSecond = uint64(rate)
	return status
}

// computeArchiveLimit leaves half of availableBytes for compactions, copies of replicas and the reconciliation
// log. That half also remains if the site's nodes get the default replica count, which multiplies the archive.
func computeArchiveLimit(availableBytes uint64, state *wire.SiteState) uint64 {
	replicaCount := max(uint64(state.ReplicaCount), 1)
	grownCount := max(uint64(min(len(state.ListLocalNodes()), config.DefaultPrimaryReplicaCount)), replicaCount)
	return availableBytes / 2 / grownCount * replicaCount
}
