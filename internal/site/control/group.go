package control

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const (
	// formatVersion is the version of wire.ControlRecord and wire.ControlSnapshot.
	formatVersion = 1
	// snapshotKey is the log metadata that holds the control replica's snapshot.
	snapshotKey = "control/snapshot"
	// knownStateKey is the log metadata that holds the newest state that the node has seen.
	knownStateKey = "control/state"
	// snapshotEntryCount is the number of entries between snapshots under load.
	snapshotEntryCount = 500
	// snapshotTickCount is the number of ticks after which even a few entries get
	// a snapshot, so that they do not keep old log segments on disk.
	snapshotTickCount = 500
)

// groupObserver is told what happens to a group.
type groupObserver interface {
	adoptState(state *wire.SiteState)
	// completeRecord follows adoptState for each applied record.
	completeRecord(record *wire.ControlRecord)
	setLeading(leading bool)
}

// group is this node's replica of the control group.
type group struct {
	env      actor.Env
	log      wal.Log
	observer groupObserver
	replica  *multiraft.Replica
	// machine is the applied state. Its Position is that of the last snapshot.
	machine            *wire.ControlSnapshot
	ticksSinceSnapshot int
	isClosed           bool
}

// Bootstrap returns the batch that initializes the control plane of node self.
func Bootstrap(self kv.NodeID, state *wire.SiteState) wal.Batch {
	var batch wal.Batch
	snapshot := &wire.ControlSnapshot{State: state}
	if slices.Contains(state.Control.Nodes, uint32(self)) {
		batch = multiraft.Bootstrap(kv.ControlGroup, self, placement.ToNodeIDs(state.Control.Nodes))
		batch.Metadata = append(batch.Metadata, encodeSnapshot(snapshotKey, snapshot))
	}
	batch.Metadata = append(batch.Metadata, encodeSnapshot(knownStateKey, snapshot))
	return batch
}

func encodeSnapshot(key string, snapshot *wire.ControlSnapshot) wal.Metadata {
	snapshot.FormatVersion = formatVersion
	return wal.Metadata{Key: key, Value: wire.Marshal(snapshot)}
}

// loadSnapshot returns nil if log has no value for key.
func loadSnapshot(log wal.Log, key string) (*wire.ControlSnapshot, error) {
	data := log.GetMetadata(key)
	if data == nil {
		return nil, nil
	}
	snapshot := &wire.ControlSnapshot{}
	if err := snapshot.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode log metadata %q: %w", key, err)
	}
	if snapshot.FormatVersion > formatVersion {
		return nil, fmt.Errorf("log metadata %q has format version %d, and this binary reads up to %d", key, snapshot.FormatVersion, formatVersion)
	}
	return snapshot, nil
}

func (g *group) propose(record *wire.ControlRecord) bool {
	if next := record.State; next.GetVersion() > g.machine.State.Version+1 && isSplitOnTimelineOf(g.machine.State, next) {
		// This node adopted the second majority's state before it led. The group would ignore the fence, which follows that state.
		record.RecoversQuorum = true
	}
	record.FormatVersion = formatVersion
	return g.replica.Propose(wire.Marshal(record))
}

// Apply implements multiraft.StateMachine.
func (g *group) Apply(index uint64, data []byte) {
	record := &wire.ControlRecord{}
	if err := record.UnmarshalVT(data); err != nil {
		g.env.Fail(fmt.Errorf("decode control record %d: %w", index, err))
	}
	if record.FormatVersion > formatVersion {
		g.env.Fail(fmt.Errorf("control record %d has format version %d, and this binary reads up to %d", index, record.FormatVersion, formatVersion))
	}
	applyRecord(g.machine, record)
	g.observer.adoptState(g.machine.State)
	g.observer.completeRecord(record)
}

func applyRecord(machine *wire.ControlSnapshot, record *wire.ControlRecord) {
	if next := record.State.GetVersion(); next == machine.State.Version+1 || record.RecoversQuorum && next > machine.State.Version {
		applyState(machine, record.State)
	}
	if record.ModeVersion == machine.State.Mode.Version {
		machine.Cut = max(machine.Cut, uint64(limitToHold(machine.State, kv.Timestamp(record.Cut))))
		machine.ProvenTimestamp = max(machine.ProvenTimestamp, record.ProvenTimestamp)
		if record.CutProof != nil {
			applyCutProof(machine, record.CutProof)
		}
	}
	// A state that is still ahead was derived from one that this group has not committed. Its own must not outrank that.
	if minVersion := record.MinStateVersion; minVersion > machine.State.Version && record.State.GetVersion() <= machine.State.Version {
		// A shard ignores a Mode below its own, which may come from a state that this one replaces.
		state := machine.State.CloneVT()
		state.Version, state.SummaryVersion, state.Mode.Version = minVersion, minVersion, minVersion
		state.HasRecoveredControlGroup = state.HasRecoveredControlGroup || record.MarksRecovery
		state.AddGivenUpNodes(record.GivenUpNodes)
		if record.RecoversQuorum && state.HasStoredVersion(version.V5) {
			state.LastRecoveryVersion = minVersion
		}
		if record.NewInstanceId != 0 {
			arbiter.ReplaceInstance(state, record.NewInstanceId)
		}
		machine.State = state
	}
	machine.EpochCeiling = max(machine.EpochCeiling, record.EpochCeiling)
}

func applyState(machine *wire.ControlSnapshot, state *wire.SiteState) {
	switch previous, next := machine.State.Mode, state.Mode; {
	case next.Timeline == previous.Timeline:
	case next.Role.IsPrimary():
		machine.Cut = 0
	case previous.Role.IsPrimary():
		// A former primary has every commit up to the fork.
		machine.Cut = next.ForkTimestamp
	default:
		machine.Cut = min(machine.Cut, next.ForkTimestamp)
	}
	if state.Mode.Timeline != machine.State.Mode.Timeline {
		machine.ProvenTimestamp, machine.CutProof = min(machine.ProvenTimestamp, state.Mode.ForkTimestamp), nil
	}
	machine.State = state
}

// SetLeading implements multiraft.StateMachine.
func (g *group) SetLeading(leading bool) { g.observer.setLeading(leading) }

func (g *group) maybeSaveSnapshot() {
	g.ticksSinceSnapshot++
	position := g.replica.AppliedPosition()
	entryCount := position.Index - g.machine.Position.GetIndex()
	if entryCount == 0 || entryCount < snapshotEntryCount && g.ticksSinceSnapshot < snapshotTickCount {
		return
	}
	g.machine.Position, g.ticksSinceSnapshot = position, 0
	release := func() {
		if !g.isClosed {
			g.replica.Supervisor.ReleaseLog(position.Index)
		}
	}
	batch := wal.Batch{Metadata: []wal.Metadata{encodeSnapshot(snapshotKey, g.machine)}}
	g.log.Append(batch, func() { g.env.Post(release) })
}
