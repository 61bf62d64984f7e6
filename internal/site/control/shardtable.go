package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// maxBacklogCount bounds the backlogs in a SiteProgress. The worst come first.
const maxBacklogCount = 256

// shardTable holds the control leader's latest report per shard.
type shardTable []shardEntry

type shardEntry struct {
	// localReport.ShardReport is nil before the first report.
	localReport
	leader kv.NodeID
	// challenge is the history challenge that the shard has yet to answer, or zero.
	challenge uint64
	// challengedRequest is the report's ChallengeRequest at the start of the last challenge.
	challengedRequest uint64
	// isStandbyDiskSpaceLow is the last ShardReport.IsStandbyDiskSpaceLow that was set, so it outlasts a change of leader.
	isStandbyDiskSpaceLow bool
}

func (table shardTable) record(from kv.NodeID, report *wire.ShardReport, now time.Duration) {
	if int(report.Shard) >= len(table) {
		return
	}
	entry, report := &table[report.Shard], omitSeed(report)
	order := cmp.Or(
		cmp.Compare(report.Term, entry.GetTerm()),
		cmp.Compare(report.ModeVersion, entry.GetModeVersion()),
		cmp.Compare(report.ResolvedTimestamp, entry.GetResolvedTimestamp()),
		cmp.Compare(report.AppliedTimestamp, entry.GetAppliedTimestamp()))
	isNewlyStale := report.BaseStale && report.Term == entry.GetTerm() && report.ModeVersion == entry.GetModeVersion()
	if order >= 0 || isNewlyStale || now-entry.receivedAt >= timing.ReportReorderWindow {
		entry.ShardReport, entry.receivedAt, entry.leader = report, now, from
		if report.IsStandbyDiskSpaceLow != nil {
			entry.isStandbyDiskSpaceLow = *report.IsStandbyDiskSpaceLow
		}
	}
	if report.HistoryChallenge == entry.challenge {
		entry.challenge = 0
	}
}

// setChallenge voids every proof of a common history until its shard has answered nonce.
func (table shardTable) setChallenge(nonce uint64) {
	for index := range table {
		table[index].challenge, table[index].challengedRequest = nonce, table[index].GetChallengeRequest()
	}
}

// getChallenge returns zero once every shard has answered.
func (table shardTable) getChallenge() (nonce uint64) {
	for index := range table {
		nonce = max(nonce, table[index].challenge)
	}
	return nonce
}

func (entry *shardEntry) getHistoryVerdict() wire.HistoryCheck {
	if entry.challenge != 0 && entry.HistoryCheck == wire.HistoryCheck_HISTORY_PROVEN {
		return wire.HistoryCheck_HISTORY_PENDING
	}
	return entry.HistoryCheck
}

// getLeader returns zero unless the shard has recently reported from a process that still runs. A restarted node may have lost the shard with its disk.
func (entry *shardEntry) getLeader(d *detector.Detector, now time.Duration) kv.NodeID {
	if !entry.isRecent(now) || d.IsDead(entry.leader) || d.HasRestartedSince(entry.leader, entry.receivedAt) {
		return 0
	}
	return entry.leader
}

// aggregate summarizes the reports under the Mode of state.
func (table shardTable) aggregate(state *wire.SiteState, d *detector.Detector, restored failover.RestoredGroups, now time.Duration) failover.Shards {
	mode := state.Mode
	shards := failover.Shards{ResolvedTimestamp: kv.MaxTimestamp, Applied: kv.MaxTimestamp}
	if shards.Restored = restored; restored.ShardCount > 0 && failover.NeedsRestoreComparison(state) {
		shards.Restore = table.compareRestoredShards(mode)
	}
	if restored.ShardCount > 0 {
		shards.RestoredUpTo, _ = table.findRestorePoint(mode)
	}
	for index := range table {
		entry, shard := &table[index], kv.ShardID(index)
		if entry.getLeader(d, now) == 0 {
			shards.Leaderless = append(shards.Leaderless, shard)
		}
		if state.IsDestroyed(shard) {
			continue
		}
		shards.IsStandbyDiskSpaceLow = shards.IsStandbyDiskSpaceLow || entry.isStandbyDiskSpaceLow && mode.Role.IsPrimary()
		if !entry.HasApplied(mode) {
			if shards.PendingCount++; shards.PendingCount == 1 {
				shards.FirstPending = shard
			}
			shards.Histories.PendingCount++
			continue
		}
		shards.Histories.AddVerdict(entry.Shard, entry.getHistoryVerdict())
		if entry.RecoveredUpTo != nil {
			shards.Recovered.AddShard(kv.Timestamp(*entry.RecoveredUpTo), entry.RecoveredWallTime)
			shards.Recovered.HasFetchFailed = shards.Recovered.HasFetchFailed || entry.HasFetchFailed
		}
		shards.HasStaleBase = shards.HasStaleBase || entry.BaseStale
		if entry.HasDamagedOutageLog {
			shards.DamagedLogShards = append(shards.DamagedLogShards, shard)
		}
		shards.HasUnreadOutageLog = shards.HasUnreadOutageLog || !entry.IsReadingOutageLog && state.FindOpenOutageLog(shard) != nil
		shards.InDoubtCount += int(entry.InDoubtCount)
		shards.LastCommit = max(shards.LastCommit, kv.Timestamp(entry.LastCommitTimestamp))
		shards.HasData = shards.HasData || entry.ResolvedTimestamp != 0 || entry.LastCommitTimestamp != 0
		shards.LostBatchCount += int(entry.LostBatchCount)
		shards.Floor = max(shards.Floor, kv.Timestamp(entry.FloorTimestamp))
		if entry.Refill == wire.Refill_REFILL_FETCHING {
			shards.FetchingCount++
		}
		resolved := kv.Timestamp(entry.ResolvedTimestamp)
		if entry.BaseStale && mode.Role.IsStandby() {
			resolved = 0
		}
		if entry.Refill == wire.Refill_REFILL_STAGED {
			shards.StagedCount++
		}
		if resolved < shards.ResolvedTimestamp {
			shards.ResolvedTimestamp, shards.SlowestShard = resolved, shard
			shards.EarliestWallTime, shards.ResolvedWallTime = entry.EarliestWallTime, entry.ResolvedWallTime
		}
		if applied := kv.Timestamp(entry.AppliedTimestamp); applied < shards.Applied {
			shards.Applied, shards.AppliedWallTime = applied, entry.AppliedEarliestWallTime
		} else if applied == shards.Applied {
			shards.AppliedWallTime = max(shards.AppliedWallTime, entry.AppliedEarliestWallTime)
		}
	}
	if shards.PendingCount > 0 || len(state.DestroyedShards) == len(table) {
		shards.ResolvedTimestamp, shards.Applied = 0, 0
	}
	return shards
}

// frontier is how far a site's fastest shard and its cut were at one time.
type frontier struct{ resolved, cut uint64 }

// frontierHistory provides a frontier that is one to two timing.BacklogAge old.
type frontierHistory struct {
	old, recent frontier
	sampledAt   time.Duration
}

func (h *frontierHistory) maybeSample(table shardTable, mode *wire.Mode, cut uint64, now time.Duration) {
	if now-h.sampledAt < timing.BacklogAge {
		return
	}
	h.old, h.recent, h.sampledAt = h.recent, frontier{cut: cut}, now
	for index := range table {
		if entry := &table[index]; entry.GetTimeline() == mode.Timeline {
			h.recent.resolved = max(h.recent.resolved, entry.ResolvedTimestamp)
		}
	}
}

// listBacklogs returns the shards that have not reached reference, the slowest first.
func (table shardTable) listBacklogs(mode *wire.Mode, reference frontier) []*wire.ShardBacklog {
	var backlogs []*wire.ShardBacklog
	for index := range table {
		switch entry := &table[index]; {
		case entry.GetTimeline() != mode.Timeline:
		case entry.ClosingPaused && entry.InDoubtCount == 0:
			// The shard is waiting for the cut or the watermark, which something else holds back.
		case mode.Role.IsStandby() && entry.AppliedTimestamp < reference.cut:
			backlogs = append(backlogs, &wire.ShardBacklog{Shard: entry.Shard, Timestamp: entry.AppliedTimestamp, Node: uint32(entry.leader)})
		case entry.ResolvedTimestamp < reference.resolved:
			backlogs = append(backlogs, &wire.ShardBacklog{Shard: entry.Shard, Timestamp: entry.ResolvedTimestamp, Node: uint32(entry.leader)})
		}
	}
	slices.SortStableFunc(backlogs, func(left, right *wire.ShardBacklog) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	return backlogs[:min(len(backlogs), maxBacklogCount)]
}

func (table shardTable) listLostSources() []*wire.LostSource {
	var sources []*wire.LostSource
	for index := range table {
		if entry := &table[index]; entry.GetLostBatchCount() > 0 {
			sources = append(sources, &wire.LostSource{Shard: entry.Shard, Leader: uint32(entry.leader), BatchCount: entry.LostBatchCount, BaseStale: entry.BaseStale})
		}
	}
	return sources
}
