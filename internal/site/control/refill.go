package control

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A standby that has a cut refills in rounds. Every shard of a round fetches its
// row diff as of one timestamp, and none installs it until all have staged theirs
// or have received that timestamp by their streams. The old cut is promotable until
// then, and the round's timestamp right after, without further help from the primary.
// If the primary no longer has a shard's rows as of that timestamp, a new round begins.
//
// A standby without a cut first refills only the shards that have no valid rows, and then runs a round whose shards install at once.
// Shards that refilled by themselves would never be on their streams at the same time, and would starve those without rows.
//
// Safety does not depend on rounds: promotion checks the shards' own reports.

// roundProofTimeout outlasts a restart of the primary's nodes, because a new round repeats every transfer.
const roundProofTimeout = 20 * time.Second

// chooseRefillTimestamp returns the timestamp of the running round, or zero.
func (m *shardMonitor) chooseRefillTimestamp(hasCut bool) kv.Timestamp {
	current, shards := kv.Timestamp(m.progress.RefillTimestamp), &m.shards
	isNeeded := shards.FetchingCount+shards.StagedCount > 0
	if !hasCut {
		// shards.ResolvedTimestamp stays below a round without a proof. A shard that has reached the round starts
		// no further refill until it ends, and no later timestamp is proven without that refill.
		if current > shards.ResolvedTimestamp && (shards.PendingCount > 0 || !m.table.hasReached(current)) {
			return current
		}
		if interrupted := m.findInterruptedRound(); interrupted != 0 || !m.holdsRefillsWithoutCut() || m.table.lacksRows() {
			return interrupted
		}
	} else if current > shards.ResolvedTimestamp && isNeeded && !m.table.hasLaterRefill(current) && !m.isRoundUnprovable(current) {
		return current
	}
	// The primary pins the timestamp of a round only for the shards whose leaders ask for it in time.
	if !isNeeded || len(shards.Leaderless) > 0 {
		return 0
	}
	// No checkpoint of the primary passes its present watermark within the next seconds (S1).
	if watermark := m.getRoundWatermark(); watermark > shards.ResolvedTimestamp && watermark >= shards.Floor {
		return watermark
	}
	return 0
}

// getRoundWatermark returns the watermark of the primary, or zero if that is silent.
func (m *shardMonitor) getRoundWatermark() kv.Timestamp {
	if m.link.getSilence(m.env.Now()) >= timing.LinkTimeout {
		return 0
	}
	return kv.Timestamp(m.getPrimaryProgress().GetWatermark())
}

// holdsRefillsWithoutCut reports whether the shards that have rows must wait for a round. Staged rows may restore
// a cut by themselves, so they are installed first, unless a shard without rows keeps the site from having one.
// Under an enforced limit, the primary keeps the streams, and a round would keep outage logs from opening.
func (m *shardMonitor) holdsRefillsWithoutCut() bool {
	mayLoseStreams := m.state.Allows(version.V5) && !m.isPrimaryLimitEnforced()
	return mayLoseStreams && m.shards.PendingCount == 0 && m.getRoundWatermark() != 0 && (m.shards.StagedCount == 0 || m.table.lacksRows())
}

// lacksRows reports whether a shard is stale or empty. It refills without a round.
func (table shardTable) lacksRows() bool {
	return slices.ContainsFunc(table, func(entry shardEntry) bool { return entry.GetBaseStale() || entry.GetResolvedTimestamp() == 0 })
}

// isRoundUnprovable reports whether the staged refills at timestamp have long matched no vector of a reachable primary.
// A primary that has restarted without its commit archive no longer has their digests.
func (m *shardMonitor) isRoundUnprovable(timestamp kv.Timestamp) bool {
	now := m.env.Now()
	isWaiting := timestamp > m.getProvenTimestamp() && m.link.getSilence(now) < timing.LinkTimeout && m.table.canReach(timestamp)
	if !isWaiting {
		m.unprovenRoundSince = 0
	} else if m.unprovenRoundSince == 0 {
		m.unprovenRoundSince = now
	}
	return isWaiting && now-m.unprovenRoundSince >= roundProofTimeout
}

// getUnreplicatedRoundProof returns the timestamp of the running round if only this leader knows it to be proven, or else zero.
// The first installation ends the old cut, so the proof of the new one must outlast a restart without the primary.
func (m *shardMonitor) getUnreplicatedRoundProof() kv.Timestamp {
	if round := kv.Timestamp(m.progress.RefillTimestamp); m.getReplicatedProof() < round && round <= m.getProvenTimestamp() {
		return round
	}
	return 0
}

// findInterruptedRound returns the timestamp of a round whose installation a restart has interrupted, or zero.
// Without it, the shards that have installed theirs would refill again, and leave the others behind.
func (m *shardMonitor) findInterruptedRound() (timestamp kv.Timestamp) {
	for index := range m.table {
		if entry := &m.table[index]; entry.GetRefill() == wire.Refill_REFILL_STAGED {
			timestamp = max(timestamp, kv.Timestamp(entry.RefillTimestamp))
		}
	}
	if m.shards.PendingCount > 0 || timestamp < m.shards.Floor || timestamp <= m.shards.ResolvedTimestamp || !m.table.canReach(timestamp) {
		return 0
	}
	return timestamp
}

// planRefills sets the fields of a standby's progress that control its row diffs.
func (l *leader) planRefills(progress *wire.SiteProgress) {
	if logged := &l.monitor.logged; len(l.state.OutageLogs) > 0 {
		// An outage log cannot skip to the timestamp of a round.
		progress.RefillsStaged, progress.RefillPacing = logged.PendingCount == 0 && !logged.HasCut(kv.Timestamp(progress.Cut)), l.refillPacing
		return
	}
	hasCut := l.monitor.shards.HasCut(kv.Timestamp(progress.Cut))
	timestamp := l.monitor.chooseRefillTimestamp(hasCut)
	progress.RefillTimestamp, progress.RefillPacing = uint64(timestamp), l.refillPacing
	if l.monitor.shards.PendingCount > 0 || !hasCut {
		progress.RefillsStaged = l.monitor.shards.PendingCount == 0 && (timestamp != 0 || !l.monitor.holdsRefillsWithoutCut())
		return
	}
	// A promotion would cancel the diffs that are not installed yet, and leave neither cut.
	isPromoting := l.isProposingState || wire.IsRunning(l.state.SiteProcedure) && l.state.SiteProcedure.Kind == pb.ProcedureKind_PROMOTE
	mayBegin := !isPromoting && l.state.RecoveryHold == nil && len(l.monitor.shards.Leaderless) == 0 && timestamp <= l.monitor.getReplicatedProof()
	progress.RefillsStaged = timestamp != 0 && l.monitor.table.canReach(timestamp) && (mayBegin || l.progress.RefillsStaged)
}

// hasLaterRefill reports whether a shard that needs the rows as of timestamp is getting later ones.
func (table shardTable) hasLaterRefill(timestamp kv.Timestamp) bool {
	return slices.ContainsFunc(table, func(entry shardEntry) bool {
		return entry.GetResolvedTimestamp() < uint64(timestamp) && entry.GetRefillTimestamp() > uint64(timestamp)
	})
}

// hasReached reports whether every shard has valid rows and has received timestamp.
func (table shardTable) hasReached(timestamp kv.Timestamp) bool {
	return !slices.ContainsFunc(table, func(entry shardEntry) bool {
		return entry.GetBaseStale() || entry.GetResolvedTimestamp() < uint64(timestamp)
	})
}

// canReach reports whether every shard has received timestamp, or has staged the rows as of exactly that timestamp.
func (table shardTable) canReach(timestamp kv.Timestamp) bool {
	return !slices.ContainsFunc(table, func(entry shardEntry) bool {
		isStaged := entry.GetRefill() == wire.Refill_REFILL_STAGED && entry.RefillTimestamp == uint64(timestamp)
		return !isStaged && entry.GetResolvedTimestamp() < uint64(timestamp)
	})
}
