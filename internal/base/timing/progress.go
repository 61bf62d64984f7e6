package timing

import "time"

// Close records, shard reports, the watermark and checkpoints.
const (
	// A leader closes a timestamp at ActiveCloseInterval for WriteActivityTimeout after
	// its worker saw a write, and otherwise at IdleCloseInterval.
	ActiveCloseInterval  = 20 * time.Millisecond
	IdleCloseInterval    = 80 * time.Millisecond
	WriteActivityTimeout = time.Second
	// QuiescentCloseInterval applies once the whole site has had no commit for QuiescenceTimeout. It adds to the measured lag.
	QuiescentCloseInterval = 200 * time.Millisecond
	QuiescenceTimeout      = 10 * time.Second
	// ReportRepeatInterval repeats an unchanged report, because it can be lost.
	ReportRepeatInterval = 200 * time.Millisecond

	// IdleFetchInterval keeps the lag measurement current without traffic. It equals
	// the interval of idle close records, so that both use one fetch in the same tick.
	IdleFetchInterval = 80 * time.Millisecond

	// UrgentReportInterval paces whatever the standby's lag or a procedure waits for.
	UrgentReportInterval = 4 * time.Millisecond
	// WatermarkReportInterval paces the reports of a working primary, on which no request waits.
	WatermarkReportInterval = 50 * time.Millisecond
	// ShardReportTimeout is the age at which a report no longer shows that its shard has a leader.
	ShardReportTimeout = 2 * time.Second
	// ReportReorderWindow is the time for which a report outranks those that look older.
	// After it, they show that the shard has lost its disk or was restarted by quorum recovery.
	ReportReorderWindow = time.Second
	// BacklogAge is how far a shard must be behind the others to count as a backlog.
	BacklogAge = 250 * time.Millisecond
	// PrimaryUpdateInterval paces a primary's progress, on which no request waits.
	PrimaryUpdateInterval = 10 * time.Millisecond
	// MaxUpdateInterval is the longest gap between a leader's updates or cross-site heartbeats.
	MaxUpdateInterval = 100 * time.Millisecond
	// ControlLeaderTimeout is the silence after which a node has no control leader.
	ControlLeaderTimeout = time.Second

	MarkInterval = time.Second
	// CheckpointInterval trades write amplification against memory and replay time.
	CheckpointInterval = 10 * time.Second
	// SmallDeltaCheckpointInterval applies while the delta is small beside the base.
	SmallDeltaCheckpointInterval = 40 * time.Second
	// IdleCheckpointInterval applies to a nearly empty delta, whose checkpoint only releases the log.
	IdleCheckpointInterval = 60 * time.Second
)
