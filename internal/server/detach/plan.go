package detach

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// Plan says how a site's disks become a deployment.
type Plan struct {
	// Timeline is the random ID of the timeline on which the new deployment starts.
	Timeline uint64 `json:"timeline,string"`
	// PreviousTimelines is the site's history.
	PreviousTimelines []*wire.Timeline `json:"previous_timelines"`
	// AbandonedTimelines are those of the site's newest state.
	AbandonedTimelines []*wire.Timeline `json:"abandoned_timelines,omitempty"`
	// LogPositions has each node's Report.LogPosition.
	LogPositions map[kv.NodeID]uint64 `json:"log_positions"`
	// Shards is indexed by shard.
	Shards []ShardPlan `json:"shards"`
	// OutageLogs are those of the site's newest state.
	OutageLogs []*wire.OutageLog `json:"outage_logs,omitempty"`
	// Cut is the highest timestamp whose commits stay live. Without a common cut it is Start.
	Cut kv.Timestamp `json:"cut,string"`
	// Start is at least every timestamp on the disks.
	Start kv.Timestamp `json:"start,string"`
	// CutObstacle says why the shards have no common cut. It is empty if they have one.
	CutObstacle string `json:"cut_obstacle,omitempty"`
	// AuthorizationObstacle says why the old deployment may still accept writes. The caller of NewPlan sets it.
	AuthorizationObstacle string `json:"authorization_obstacle,omitempty"`
	// LossWallTime precedes every commit that is not live, in Unix nanoseconds. Zero means that any commit may be lost.
	LossWallTime int64 `json:"loss_wall_time,string"`
	// ReplicaCount is the number of replicas per shard that a writable deployment waits for.
	ReplicaCount uint32   `json:"replica_count"`
	Warnings     []string `json:"warnings,omitempty"`
	// ConfirmedLosses name the confirmed commits that the disks have, and the new deployment would lack. They need the operator's consent.
	ConfirmedLosses []string `json:"confirmed_losses,omitempty"`
}

// ShardPlan names the replica from which a shard continues. It is zero if no disk has any of the shard.
type ShardPlan struct {
	Node         kv.NodeID    `json:"node_id"`
	CompleteUpTo kv.Timestamp `json:"complete_up_to,string"`
	// WallTime precedes the commits above CompleteUpTo, in Unix nanoseconds.
	WallTime int64 `json:"wall_time,string"`
	// HasDamagedTables means that the shard loses the rows that are unreadable.
	HasDamagedTables bool `json:"has_damaged_tables,omitempty"`
	// IsLogCommitted means that the surviving voters would elect the replica, which commits its whole log.
	IsLogCommitted bool `json:"is_log_committed,omitempty"`
}

// GetReadOnlyCause returns wire.SiteState.ReadOnlyCause of the new deployment.
func (p *Plan) GetReadOnlyCause() wire.ReadOnlyCause {
	switch {
	case p.CutObstacle != "":
		return wire.ReadOnlyCause_READ_ONLY_NO_COMMON_CUT
	case p.AuthorizationObstacle != "":
		return wire.ReadOnlyCause_READ_ONLY_NOT_AUTHORIZED
	default:
		return wire.ReadOnlyCause_READ_ONLY_NONE
	}
}

// Reports has the reports of all surviving nodes of a site, ascending by node.
type Reports []*Report

// FindNewestState returns nil if no log has survived.
func (reports Reports) FindNewestState() (newest *wire.SiteState) {
	for _, report := range reports {
		if report.State.GetVersion() > newest.GetVersion() {
			newest = report.State
		}
	}
	return newest
}

// isTailCommitted reports whether candidate has a Tail, and would win an election among the surviving disks that are not copies.
//
// A leader reports a resolved timestamp, and a feed delivers its commits, before any replica logs the commit index.
// A cut that ends at the logged index would therefore move delivered commits into the reconciliation log.
func (reports Reports) isTailCommitted(candidate *ReplicaReport) bool {
	if candidate.Tail == nil {
		return false
	}
	grantsVote := map[uint64]bool{}
	for _, report := range reports {
		for index := range report.Replicas {
			if voter := &report.Replicas[index]; voter.Shard == candidate.Shard && !report.IsRestored {
				grantsVote[voter.ReplicaID] = compareLogs(voter, candidate) <= 0
			}
		}
	}
	lacksMajority := func(voters []uint64) bool {
		refusals := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return grantsVote[id] })
		return 2*len(refusals) >= len(voters)
	}
	return !slices.ContainsFunc(candidate.Tail.Voters, lacksMajority)
}

// NewPlan returns the plan that keeps most of the data in reports. timeline must be random.
func NewPlan(reports Reports, shardCount int, timeline uint64) *Plan {
	state := reports.FindNewestState()
	plan := &Plan{Timeline: max(timeline, 1), LogPositions: map[kv.NodeID]uint64{}, Shards: make([]ShardPlan, shardCount)}
	if state != nil {
		plan.PreviousTimelines, plan.ReplicaCount = state.Timelines, max(state.ReplicaCount, state.RequiredReplicaCount, failover.FindRequiredReplicaCount(state))
		plan.AbandonedTimelines = state.AbandonedTimelines
	}
	candidates := make([][]*ReplicaReport, shardCount)
	for _, report := range reports {
		plan.LogPositions[report.Node], plan.Warnings = report.LogPosition, append(plan.Warnings, report.Warnings...)
		if report.UnusablePageCount > 0 {
			plan.addConfirmedLoss("node %d has %d spooled pages that are damaged or have the commits of a second majority, which the new deployment lacks",
				report.Node, report.UnusablePageCount)
		}
		for _, replica := range report.Replicas {
			if reports.isTailCommitted(&replica) {
				replica.CompleteUpTo, replica.CompleteWallTime = replica.Tail.CompleteUpTo, replica.Tail.CompleteWallTime
			}
			// A replica that has missed a fork has commits above it that the site has given up.
			descendants, isAncestor := wire.ListDescendants(state.GetTimelines(), replica.Mode.GetTimeline())
			if fork := wire.FindLowestFork(descendants); isAncestor && fork < replica.CompleteUpTo {
				replica.CompleteUpTo, replica.CompleteWallTime = fork, replica.CheckpointWallTime
			}
			if replica.HasDamagedTables {
				replica.CompleteUpTo, replica.CompleteWallTime = 0, 0
			}
			plan.Start, candidates[replica.Shard] = max(plan.Start, replica.Highest), append(candidates[replica.Shard], &replica)
		}
	}
	search := cutSearch{state: state, reports: reports}
	for shard, replicas := range candidates {
		if len(replicas) == 0 {
			search.missingShards = append(search.missingShards, shard)
			continue
		}
		source := slices.MaxFunc(excludeAbandonedReplicas(replicas, state), compareReplicas)
		plan.Shards[shard] = ShardPlan{source.Node, source.CompleteUpTo, source.CompleteWallTime, source.HasDamagedTables, reports.isTailCommitted(source)}
		search.sources = append(search.sources, source)
		for _, other := range replicas {
			if other.Mode.GetTimeline() == source.Mode.GetTimeline() && incarnation.Compare(other.History, source.History) == incarnation.Diverged {
				search.hasDivergedReplicas = true
				plan.addConfirmedLoss("shard %d continues from node %d, and node %d has other commits; "+
					"to keep those, name the nodes without them in --lost", shard, source.Node, other.Node)
			}
		}
	}
	plan.addOutageLogs(state)
	plan.setCut(search)
	return plan
}

func (p *Plan) addConfirmedLoss(format string, arguments ...any) {
	loss := fmt.Sprintf(format, arguments...)
	p.ConfirmedLosses, p.Warnings = append(p.ConfirmedLosses, loss), append(p.Warnings, loss)
}

// excludeAbandonedReplicas returns one shard's replicas without those on a timeline that the site has given up, unless no other is complete.
// A node that was down during a rejoin still has that timeline, whose timestamps can be above those of the kept one.
func excludeAbandonedReplicas(replicas []*ReplicaReport, state *wire.SiteState) []*ReplicaReport {
	current := slices.DeleteFunc(slices.Clone(replicas), func(replica *ReplicaReport) bool {
		_, isListed := wire.ListDescendants(state.GetTimelines(), replica.Mode.GetTimeline())
		return !isListed && replica.Mode.GetVersion() < state.GetMode().GetVersion()
	})
	if slices.ContainsFunc(current, func(replica *ReplicaReport) bool { return replica.CompleteUpTo > 0 }) {
		return current
	}
	return replicas
}

// compareReplicas orders the replicas of one shard by how current they are. A primary's log
// can have acknowledged commits above CompleteUpTo, and the one that would win an election has them all.
func compareReplicas(left, right *ReplicaReport) int {
	byTimestamp := cmp.Compare(left.CompleteUpTo, right.CompleteUpTo)
	byLog := compareLogs(left, right)
	arePrimary := left.Mode.GetRole().IsPrimary() && right.Mode.GetRole().IsPrimary()
	if arePrimary && left.Highest > 0 && right.Highest > 0 && left.HasDamagedTables == right.HasDamagedTables {
		return cmp.Or(cmp.Compare(left.Mode.Version, right.Mode.Version), byLog, byTimestamp)
	}
	return cmp.Or(byTimestamp, byLog)
}

func compareLogs(left, right *ReplicaReport) int {
	return cmp.Or(cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index))
}

func (p *Plan) setCut(search cutSearch) {
	p.LossWallTime = slices.MinFunc(p.Shards, func(left, right ShardPlan) int { return cmp.Compare(left.WallTime, right.WallTime) }).WallTime
	cut, err := search.findCut()
	if p.Cut = cut; err != nil {
		p.Cut, p.CutObstacle = p.Start, err.Error()
	} else if !slices.ContainsFunc(p.Shards, func(shard ShardPlan) bool { return shard.CompleteUpTo == cut }) {
		// The comparison has found a gap, which may begin before its first cross-shard commit.
		p.LossWallTime = 0
	}
	if search.mayHaveGaps() {
		p.LossWallTime = 0
	}
}

// cutSearch has the evidence for a common cut.
type cutSearch struct {
	// state may be nil.
	state   *wire.SiteState
	reports Reports
	// sources has the chosen replica of each shard that is not in missingShards.
	sources             []*ReplicaReport
	missingShards       []int
	hasDivergedReplicas bool
}

// mayHaveGaps reports whether a shard may lack commits below its CompleteUpTo, because its disks have been rolled back.
func (s *cutSearch) mayHaveGaps() bool {
	return s.hasDivergedReplicas || slices.ContainsFunc(s.reports, func(report *Report) bool {
		fence := report.State.GetFence()
		hasLostHistory := fence.GetDiffersFromStandby() || fence.GetCause() == wire.Fence_LOST_HISTORY && !fence.IsRecovery
		return hasLostHistory && report.State.Mode.Timeline == s.state.Mode.Timeline
	})
}

// findCut returns the highest timestamp at which the shards have only whole transactions, or why there is none.
func (s *cutSearch) findCut() (kv.Timestamp, error) {
	if err := s.requireOneHistory(); err != nil {
		return 0, err
	}
	slowest := slices.MinFunc(s.sources, func(left, right *ReplicaReport) int { return cmp.Compare(left.CompleteUpTo, right.CompleteUpTo) })
	cut, cause := slowest.CompleteUpTo, fmt.Sprintf("shard %d has every commit", slowest.Shard)
	comparedAfter, wholeUpTo := compareCommits(s.sources)
	if wholeUpTo < cut {
		cut, cause = wholeUpTo, "the shards have the same cross-shard commits"
	}
	for _, source := range s.sources {
		if source.Floor > cut {
			return 0, fmt.Errorf("%s only up to timestamp %v, and shard %d has merged later ones into its tables", cause, cut, source.Shard)
		}
		if len(s.sources) > 1 && s.mayHaveUncomparedGap(source, comparedAfter) {
			return 0, fmt.Errorf("the disks of shard %d may have been rolled back, and other shards have merged the commits "+
				"that it would lack into their tables", source.Shard)
		}
	}
	return cut, nil
}

func (s *cutSearch) requireOneHistory() error {
	if s.state.GetReadOnlyCause() == wire.ReadOnlyCause_READ_ONLY_NO_COMMON_CUT {
		return errors.New("the shards had none when the site was first detached")
	}
	if len(s.missingShards) > 0 {
		return fmt.Errorf("no surviving disk has any data of the shards %v", s.missingShards)
	}
	for _, source := range s.sources {
		if source.CompleteUpTo == 0 {
			return fmt.Errorf("no surviving disk has a complete copy of shard %d", source.Shard)
		}
		if _, isKnown := wire.ListDescendants(s.state.GetTimelines(), source.Mode.GetTimeline()); !isKnown {
			return fmt.Errorf("shard %d is on timeline %016x, which no surviving log lists in the site's history", source.Shard, source.Mode.GetTimeline())
		}
	}
	return nil
}

// mayHaveUncomparedGap reports whether source may lack a commit at or below comparedAfter.
func (s *cutSearch) mayHaveUncomparedGap(source *ReplicaReport, comparedAfter kv.Timestamp) bool {
	if source.Mode.Role.IsStandby() {
		// A former primary's shard claims every commit up to the fork, even if its disk has lost some. A later batch confirms the claim.
		isRestored := slices.ContainsFunc(s.reports, func(report *Report) bool { return report.Node == source.Node && report.IsRestored })
		return isRestored && uint64(source.CompleteUpTo) == source.Mode.ForkTimestamp
	}
	if !s.mayHaveGaps() || comparedAfter == 0 {
		return false
	}
	// Tables have only what the standby has confirmed, up to the start of the archive. Without either, they prove nothing.
	if !s.state.HasOtherSite() || s.state.DiscardedArchiveTimeline != 0 {
		return true
	}
	// A gap begins where a leader has continued a rolled-back log, which is the start of an incarnation.
	return slices.ContainsFunc(source.History.GetIncarnations(), func(element *wire.Incarnation) bool {
		return source.Checksums.After <= kv.Timestamp(element.Start) && kv.Timestamp(element.Start) < comparedAfter && element.Start > 0
	})
}
