package node

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// recentRefusalInterval is how long a refusal shows in pb.AdmissionStatus.
const recentRefusalInterval = 5 * time.Second

// admissionReporter describes which requests a node refuses. It runs on the agent's loop.
type admissionReporter struct {
	stats             *gateway.Stats
	log               wal.Log
	getTime           func() time.Duration
	overload, backlog counterWatch
	archive           archiveReporter
}

func (r *admissionReporter) getStatus() *pb.AdmissionStatus {
	now, disk := r.getTime(), r.log.GetStats()
	return &pb.AdmissionStatus{
		LowDiskSpace:     disk.LowSpace,
		CommitArchive:    r.archive.getStatus(disk.SpareBytes, now),
		AtLagLimit:       r.stats.IsAtLagLimit.Load(),
		Overloaded:       r.overload.hasRisenRecently(r.stats.OverloadRefusalCount.Load()+r.stats.ShardRefusalCount.Load(), now),
		SlowedForStandby: r.backlog.hasRisenRecently(r.stats.BacklogRefusalCount.Load(), now),
		ThrottledCount:   r.stats.ErrorCounts[pb.Error_THROTTLED].Load(),
	}
}

// counterWatch remembers when a counter last rose.
type counterWatch struct {
	count       uint64
	recentUntil time.Duration
}

func (w *counterWatch) hasRisenRecently(count uint64, now time.Duration) bool {
	if count > w.count {
		w.count, w.recentUntil = count, now+recentRefusalInterval
	}
	return now < w.recentUntil
}
