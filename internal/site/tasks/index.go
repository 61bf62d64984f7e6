package tasks

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// maxIndexStepCount bounds a node's concurrent steps of backfills and drops.
const maxIndexStepCount = 4

// indexTask builds and drops the entries of indexes, on the shards that this node leads.
// A step reads the catalog, a cursor and a page at one timestamp, and its commit validates all three.
//
// Invariant: each row below the position of a backfill's cursor has its entry.
type indexTask struct {
	*Runner
	// steps has an element for each shard that has been worked on. That of kv.ControlGroup ends the work of all shards.
	steps        map[indexStepKey]*indexStep
	runningCount int
	nextSchedule time.Duration
}

type indexStepKey struct {
	id    uint32
	state wire.Index_State
	shard kv.ShardID
}

type indexStep struct {
	indexStepKey
	isRunning, hasEnded bool
}

func (key indexStepKey) getCursorKey(shard kv.ShardID) []byte {
	return kv.NewCursorKey(shard, fmt.Appendf(nil, "index/%d/%d", key.id, key.state))
}

func (x *indexTask) advance() {
	if x.env.Now() < x.nextSchedule {
		return
	}
	x.nextSchedule = x.env.Now() + timing.PassScheduleInterval
	x.startSteps()
	for _, index := range x.listUnfinishedIndexes() {
		if step := x.getStep(index, kv.ControlGroup); !step.isRunning && x.gateway.IsLocalLeader(0) && x.mayWrite() {
			x.maybeFinishIndex(step)
		}
	}
}

// listUnfinishedIndexes may be outdated.
func (x *indexTask) listUnfinishedIndexes() (indexes []*derive.Index) {
	for _, index := range x.gateway.GetCatalog().ListIndexes() {
		if index.State == wire.Index_BUILDING || index.State == wire.Index_DROPPING {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		clear(x.steps)
	}
	return indexes
}

func (x *indexTask) getStep(index *derive.Index, shard kv.ShardID) *indexStep {
	key := indexStepKey{index.Id, index.State, shard}
	if x.steps[key] == nil {
		x.steps[key] = &indexStep{indexStepKey: key}
	}
	return x.steps[key]
}

func (x *indexTask) startSteps() {
	for _, index := range x.listUnfinishedIndexes() {
		for shard := range kv.ShardID(len(x.site.Shards)) {
			if x.runningCount == maxIndexStepCount || !x.mayWrite() {
				return
			}
			if step := x.getStep(index, shard); !step.isRunning && !step.hasEnded && x.gateway.IsLocalLeader(shard) {
				x.runningCount++
				x.readCursors(step, []kv.ShardID{shard}, x.readPage)
			}
		}
	}
}

// finishStep starts the next steps at once after progress, and otherwise leaves them to the next schedule.
func (x *indexTask) finishStep(step *indexStep, hasProgressed bool) {
	if step.isRunning = false; step.shard != kv.ControlGroup {
		x.runningCount--
	}
	if hasProgressed {
		x.startSteps()
	}
}

// indexState is what a step has read at the read point of commit, which validates it.
type indexState struct {
	step    *indexStep
	catalog *catalog.Catalog
	// catalogVersion is at or above the commit that has declared the index.
	catalogVersion uint64
	cursors        []*wire.IndexCursor
	commit         *pb.CommitRequest
}

// readCursors starts step. It calls done unless the read fails, or the index has left the step's state.
func (x *indexTask) readCursors(step *indexStep, shards []kv.ShardID, done func(indexState)) {
	step.isRunning = true
	keys := [][]byte{kv.CatalogKey(shards[0])}
	for _, shard := range shards {
		keys = append(keys, step.getCursorKey(shard))
	}
	x.call(&pb.Request{Get: &pb.GetRequest{Keys: keys, ReadPoint: x.newReadPoint()}}, func(response *pb.Response) {
		if response.Error != nil {
			x.finishStep(step, false)
			return
		}
		rows := response.Get.Values
		state := indexState{step: step, catalog: decodeCatalog(rows[0]), catalogVersion: rows[0].Version, commit: x.newCommit(response.Get.ReadPoint)}
		if index := state.catalog.FindIndex(step.id); index == nil || index.State != step.state {
			x.finishStep(step, false)
			return
		}
		for _, row := range rows[1:] {
			cursor := &wire.IndexCursor{}
			if err := cursor.UnmarshalVT(row.Value); err != nil {
				panic(fmt.Sprintf("decode a cursor of index %d: %v", step.id, err))
			}
			state.cursors = append(state.cursors, cursor)
		}
		state.commit.ReadKeys = keys
		done(state)
	})
}

func (x *indexTask) readPage(state indexState) {
	step, index, cursor := state.step, state.catalog.FindIndex(state.step.id), state.cursors[0]
	if step.hasEnded = cursor.HasEnded; step.hasEnded {
		x.finishStep(step, true)
		return
	}
	keys := catalog.GetPrefixRange(index.Prefix)
	if step.state == wire.Index_DROPPING {
		keys = index.GetEntryRange()
	}
	if len(cursor.Position) > 0 {
		keys.Start = cursor.Position
	}
	request := &pb.ScanRequest{Range: &pb.KeyRange{Start: keys.Start, End: keys.End, Shard: new(uint32(step.shard))}, Limit: maxBatchKeyCount, ReadPoint: state.commit.ReadPoint}
	x.call(&pb.Request{Scan: request}, func(response *pb.Response) {
		if response.Error != nil {
			x.finishStep(step, false)
			return
		}
		// Parsing a page would delay the clients' requests on this loop.
		x.startCall(func(sink gateway.Sink) *gateway.Call {
			planPage(state, index, response.Scan)
			return x.gateway.NewCall(&pb.Request{Commit: state.commit}, sink, gateway.CallOptions{Internal: true})
		}, func(response *pb.Response) {
			// The next step skips a row that has caused a conflict.
			x.finishStep(step, response.Error == nil || response.Error.Code == pb.Error_CONFLICT)
		})
	})
}

// planPage adds the work for page, and the cursor after it, to state.commit.
func planPage(state indexState, index *derive.Index, page *pb.ScanResponse) {
	commit, cursor := state.commit, state.cursors[0]
	cursor.Position, cursor.HasEnded, cursor.RowCount = page.NextKey, len(page.NextKey) == 0, cursor.RowCount+uint64(len(page.Rows))
	var deriver derive.Deriver
	for _, row := range page.Rows {
		if index.State == wire.Index_DROPPING {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key})
			continue
		}
		// A later write has derived its entry itself.
		if row.Version > state.catalogVersion {
			continue
		}
		entry, err := deriver.AppendEntry(nil, index, row.Key, row.Value)
		if err != nil {
			cursor.HasEnded, cursor.Failure = true, fmt.Sprintf("key %.80q: %v", row.Key, err)
			break
		}
		if len(entry) > 0 {
			commit.ReadKeys, commit.Mutations = append(commit.ReadKeys, row.Key), append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: entry})
		}
	}
	commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: state.step.getCursorKey(state.step.shard), Value: wire.Marshal(cursor)})
}

// maybeFinishIndex changes the state of the index, and deletes its cursors, if they have all ended or one has failed.
func (x *indexTask) maybeFinishIndex(step *indexStep) {
	shards := make([]kv.ShardID, len(x.site.Shards))
	for shard := range shards {
		shards[shard] = kv.ShardID(shard)
	}
	x.readCursors(step, shards, func(state indexState) {
		next := state.catalog.CloneStored()
		position := slices.IndexFunc(next.Indexes, func(index *wire.Index) bool { return index.Id == step.id })
		index := next.Indexes[position]
		switch failed := slices.IndexFunc(state.cursors, func(cursor *wire.IndexCursor) bool { return cursor.Failure != "" }); {
		case failed >= 0:
			index.State, index.Failure = wire.Index_FAILED, state.cursors[failed].Failure
		case slices.ContainsFunc(state.cursors, func(cursor *wire.IndexCursor) bool { return !cursor.HasEnded }):
			x.finishStep(step, false)
			return
		case step.state == wire.Index_BUILDING:
			index.State = wire.Index_READY
		default:
			next.Indexes = slices.Delete(next.Indexes, position, position+1)
		}
		change, err := catalog.NewChangeRequest(next, index.Prefix, state.commit.ReadPoint, len(shards), uint32(x.env.Random()))
		if err != nil {
			x.env.Logger().Error("cannot finish an index", "index", index.Name, "error", err)
			return
		}
		for _, shard := range shards {
			// A dropped index can have the cursors of an unfinished backfill too.
			for _, state := range []wire.Index_State{wire.Index_BUILDING, wire.Index_DROPPING} {
				change.Mutations = append(change.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: indexStepKey{id: step.id, state: state}.getCursorKey(shard)})
			}
		}
		x.call(&pb.Request{Commit: change}, func(*pb.Response) { x.finishStep(step, false) })
	})
}
