package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// reporter coalesces the local workers' shard reports for the control leader.
type reporter struct {
	reports []localReport // by shard
	unsent  []kv.ShardID
	// recipient and recipientTerm identify the leader that has had all other reports.
	recipient     kv.NodeID
	recipientTerm uint64
	lastSend      time.Duration
}

type localReport struct {
	*wire.ShardReport
	receivedAt time.Duration
	isUnsent   bool
}

func (r *reporter) record(reports []*wire.ShardReport, now time.Duration) {
	for _, report := range reports {
		r.reports[report.Shard].ShardReport, r.reports[report.Shard].receivedAt = report, now
		r.markUnsent(kv.ShardID(report.Shard))
	}
}

func (r *reporter) markUnsent(shard kv.ShardID) {
	if !r.reports[shard].isUnsent {
		r.reports[shard].isUnsent = true
		r.unsent = append(r.unsent, shard)
	}
}

func (r *localReport) isRecent(now time.Duration) bool {
	return r.ShardReport != nil && now-r.receivedAt < timing.ShardReportTimeout
}

// forwardReports sends new reports to the control leader, and all recent ones to a new leader.
func (a *Agent) forwardReports() {
	r, now := &a.reporter, a.env.Now()
	if a.view.leader != r.recipient || a.view.term != r.recipientTerm {
		r.recipient, r.recipientTerm, r.lastSend = a.view.leader, a.view.term, now-timing.WatermarkReportInterval
		for shard := range r.reports {
			if r.reports[shard].isRecent(now) {
				r.markUnsent(kv.ShardID(shard))
			}
		}
	}
	interval := timing.UrgentReportInterval
	if isSteadyPrimary(a.state) {
		interval = max(timing.WatermarkReportInterval, a.getMinSteadyInterval())
	}
	if len(r.unsent) == 0 || r.recipient == 0 || now-r.lastSend < interval {
		return
	}
	message := &wire.NodeReports{Reports: make([]*wire.ShardReport, len(r.unsent)), LeaseGrantAgeMs: uint64((now - a.leaseTimes.lastGrant).Milliseconds())}
	for index, shard := range r.unsent {
		message.Reports[index], r.reports[shard].isUnsent = r.reports[shard].ShardReport, false
	}
	r.unsent, r.lastSend = r.unsent[:0], now
	a.env.Send(r.recipient, message)
}

// isSteadyPrimary reports whether the site accepts writes and is not changing roles.
func isSteadyPrimary(state *wire.SiteState) bool {
	return state.Mode.Role == wire.Role_ROLE_PRIMARY && !wire.IsRunning(state.SiteProcedure)
}
