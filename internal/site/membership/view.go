// Package membership plans the changes of a site's nodes and replicas: those of operators, and those that a site starts by itself.
// It returns successors of the site state, which the control leader replicates.
//
// Invariants:
//   - A group's placement changes by one replica at a time.
//   - A copy starts only on a node that is alive and has space, and no group drops a live voter in favor of a dead one.
//   - A shard on unchecked restored disks does not move.
//   - A node with the last copy of a snapshot, of unexported commits or of an outage log leaves only if an operator gives up its disk.
package membership

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

// View is what a control leader knows about its site. It is valid for one event.
type View struct {
	State *wire.SiteState
	// LocalNodes caches State.ListLocalNodes.
	LocalNodes []kv.NodeID
	Self       kv.NodeID
	Detector   *detector.Detector
	Restore    *restorecheck.Checker
	Reports    Reports
	// LeaderlessCount is the number of shards without a leader.
	LeaderlessCount int
	// OwnDiskUsage is nil if the disk of Self has not been measured.
	OwnDiskUsage *wire.DiskUsage
	// IsProposing means that a successor of State is in flight, so that no other can be proposed.
	IsProposing bool
	// IsSummaryKnown means that the other site has received the summary of State.
	IsSummaryKnown bool
}

// Reports provides the parts of a View that are too expensive to compute for every event.
type Reports interface {
	// GetShardReport returns the last report of shard, or nil, and whether it is a recent one of a live leader.
	GetShardReport(shard int) (report *wire.ShardReport, hasLeader bool)
	ListControlMembers() (voters, learners []uint32)
	// ListOwnSnapshots returns wire.Heartbeat.HeldSnapshots of this node.
	ListOwnSnapshots() []*wire.HeldSnapshot
	// GetOwnExportReport returns this node's spooled pages. Unless isComplete, it may have further ones.
	GetOwnExportReport() (pageCount uint64, isComplete bool)
	// GetRereplicationDelay returns zero if automatic moves are off.
	GetRereplicationDelay() time.Duration
}

// Planner holds the timers and obstacles of the changes that a site starts by itself.
// Each leadership of the control group starts with the zero value.
type Planner struct {
	rereplicator rereplicator
	growthPlan   growthPlan
}

// GetRereplicationObstacle says why a move that is due cannot start, or returns "".
func (p *Planner) GetRereplicationObstacle() string { return p.rereplicator.obstacle }

// GetGrowthObstacle says why the primary's replica count does not fit on this site, or returns "".
func (p *Planner) GetGrowthObstacle() string { return p.growthPlan.obstacle }
