package detach

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

// Report describes one disk.
type Report struct {
	Node kv.NodeID `json:"node_id"`
	// LogPosition changes if the node runs again.
	LogPosition uint64 `json:"log_position"`
	// State is the newest that the node has seen, or nil.
	State *wire.SiteState `json:"site_state,omitempty"`
	// IsRestored means that the disk is a copy that no peer and no other site has checked.
	IsRestored bool `json:"is_restored,omitempty"`
	// Replicas omits the shards of which the disk has nothing.
	Replicas []ReplicaReport `json:"replicas"`
	// UnusablePageCount counts the spooled pages that are damaged or from a second majority.
	UnusablePageCount int `json:"unusable_page_count,omitempty"`
	// Warnings name the data on the disk that a plan cannot use.
	Warnings []string `json:"warnings,omitempty"`
}

// ReplicaReport describes what one disk has of one shard.
type ReplicaReport struct {
	Node  kv.NodeID  `json:"node_id"`
	Shard kv.ShardID `json:"shard"`
	Mode  *wire.Mode `json:"mode"`
	// Term and Index are those of the last usable log entry.
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// The replica can provide the shard's rows as of any timestamp from Floor to CompleteUpTo.
	Floor        kv.Timestamp `json:"floor"`
	CompleteUpTo kv.Timestamp `json:"complete_up_to"`
	// ReplicaID is zero unless Term and Index are the end of the replica's log.
	ReplicaID uint64 `json:"replica_id"`
	// Tail is nil unless a primary's log ends with entries that an election would commit.
	Tail *TailReport `json:"tail,omitempty"`
	// HasDamagedTables means that some rows are unreadable.
	HasDamagedTables bool `json:"has_damaged_tables,omitempty"`
	// Highest is at least every timestamp that the replica has.
	Highest kv.Timestamp `json:"highest"`
	// These Unix times in nanoseconds precede the commits above the checkpoint and above CompleteUpTo.
	CheckpointWallTime int64         `json:"checkpoint_wall_time"`
	CompleteWallTime   int64         `json:"complete_wall_time"`
	History            *wire.History `json:"history"`
	Checksums          Checksums     `json:"checksums"`
}

// TailReport describes the entries above a replica's commit index, which is logged only with later entries.
type TailReport struct {
	// Voters has each set of replica IDs that is in force at one of the entries.
	Voters [][]uint64 `json:"voters"`
	// These replace the fields of ReplicaReport if the entries are committed.
	CompleteUpTo     kv.Timestamp `json:"complete_up_to"`
	CompleteWallTime int64        `json:"complete_wall_time"`
}

// Inspect describes disk, and reads all of its rows. It reports a damaged part as a warning, so that the other parts stay usable.
func Inspect(disk Disk, shardCount int) (*Report, error) {
	report := &Report{Node: disk.Node}
	if disk.Log == nil {
		report.addWarning("its log is damaged, so only its tables are used")
	} else {
		var err error
		if report.State, err = control.LoadState(disk.Log); err != nil {
			return nil, err
		}
		report.LogPosition, report.IsRestored = disk.Log.GetStats().Position, restorecheck.HasRestoreMark(disk.Log)
	}
	parts := make([]Report, shardCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range parts {
		part := &parts[index]
		part.Node = disk.Node
		group.Go(func() error {
			if err := part.addReplica(disk, kv.ShardID(index)); err != nil {
				part.addWarning("its replica of shard %d is unusable: %v", index, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, part := range parts {
		report.Replicas, report.Warnings = append(report.Replicas, part.Replicas...), append(report.Warnings, part.Warnings...)
	}
	pages, err := listUnusablePages(disk.Engine)
	report.UnusablePageCount = len(pages)
	return report, errors.Join(err, report.warnOfUnreadableOutageLogs(disk.Engine))
}

func (report *Report) addWarning(format string, arguments ...any) {
	report.Warnings = append(report.Warnings, fmt.Sprintf("node %d: ", report.Node)+fmt.Sprintf(format, arguments...))
}

func (report *Report) addReplica(disk Disk, shard kv.ShardID) (err error) {
	r, err := openReplica(disk, shard, false)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	if r.logError != nil {
		report.addWarning("its log of shard %d is used only up to entry %d: %v", shard, r.index, r.logError)
	}
	state, complete := r.state, r.getCompleteTimestamp()
	highest := max(state.Closed(), state.ResolvedTimestamp(), state.CheckpointTimestamp(), state.GetLastVote())
	hasRows, damage := r.verifyTables()
	if damage != nil {
		report.addWarning("some rows of its replica of shard %d are unreadable: %v", shard, damage)
	} else if highest == 0 && !hasRows {
		return nil
	}
	described := ReplicaReport{
		Node: disk.Node, Shard: shard, Mode: state.Mode(), Term: r.term, Index: r.index,
		Floor: state.GetRollbackFloor(), CompleteUpTo: complete, Highest: highest, HasDamagedTables: damage != nil,
		CheckpointWallTime: state.GetEarliestWallTime(state.CheckpointTimestamp()), CompleteWallTime: state.GetEarliestWallTime(complete),
		History: state.DescribeHistory(0, complete), Checksums: r.computeChecksums(shard),
	}
	if r.isWholeLog {
		group, _ := disk.Log.GetGroup(shard)
		described.ReplicaID = group.ReplicaID
	}
	if r.loggedUpTo != 0 {
		described.Tail = &TailReport{r.tailVoters, r.loggedUpTo, state.GetEarliestWallTime(r.loggedUpTo)}
	}
	report.Replicas = append(report.Replicas, described)
	return nil
}

// verifyTables reads all stored rows, also those of an unfinished first copy, which the store hides.
func (r *replica) verifyTables() (hasRows bool, err error) {
	view, err := r.base.NewView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	err = view.Scan(kv.Range{}, func(kv.Row) bool {
		hasRows = true
		return true
	})
	return hasRows, err
}
