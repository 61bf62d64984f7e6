package tasks

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// maxBatchKeyCount bounds the deletes of one commit.
const maxBatchKeyCount = 1000

// expiryPass deletes the due rows of one prefix on one shard, in steps of a scan and a commit.
//
// Invariant: it deletes a row only in a transaction that has read it as due, under the catalog that is current at the commit.
type expiryPass struct {
	task *expiryTask
	passKey
	ttl time.Duration

	// isLoaded is set once the cursor row has been read, and hasStoredPosition while that may have a position.
	isLoaded, hasStoredPosition bool
	// position is the first key of the next step. It is nil between passes.
	position []byte
	// startAge is when the last pass started. dueAge is when it became due or, between passes, when the next will.
	startAge, dueAge time.Duration
	// batchLimit is halved by a conflict, so that rows which are often rewritten cannot block the others.
	batchLimit uint32

	isRunning bool
	// These are on the clock of actor.Env.Now.
	retryTime, nextSave time.Duration
}

func (p *expiryPass) isIdle() bool { return p.isLoaded && p.position == nil }

func (p *expiryPass) getCursorKey() []byte {
	return kv.NewCursorKey(p.shard, binary.BigEndian.AppendUint64([]byte("expiry/"), xxhash.Sum64String(p.prefix)))
}

// startStep leads to one call of expiryTask.finishStep.
func (p *expiryPass) startStep() {
	e, prefix := p.task, []byte(p.prefix)
	if !p.isLoaded {
		p.loadCursor()
		return
	}
	keys := catalog.GetPrefixRange(prefix)
	if p.position == nil {
		// The empty prefix needs a position that is not nil.
		p.position, p.startAge, p.nextSave = append([]byte{}, keys.Start...), e.clock.getReading().GetAge(), e.env.Now()+timing.CursorSaveInterval
	}
	filter, catalogVersion := e.newFilter(prefix), e.clock.catalogVersion
	if filter == nil {
		p.position, e.runningCount, p.isRunning = nil, e.runningCount-1, false
		return
	}
	request := &pb.ScanRequest{Range: &pb.KeyRange{Start: p.position, End: keys.End, Shard: new(uint32(p.shard))}, Limit: p.batchLimit, ReadPoint: e.newReadPoint()}
	e.startCall(func(sink gateway.Sink) *gateway.Call { return e.gateway.NewExpiryScan(request, filter, sink) }, func(response *pb.Response) {
		if response.Error != nil || e.isPaused() {
			p.retryStep()
			return
		}
		p.deleteRows(response.Scan, catalogVersion)
	})
}

func (p *expiryPass) retryStep() {
	p.retryTime = p.task.env.Now() + timing.TaskRetryDelay
	p.task.finishStep(p)
}

func (p *expiryPass) loadCursor() {
	e := p.task
	e.call(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{p.getCursorKey()}, ReadPoint: e.newReadPoint()}}, func(response *pb.Response) {
		if response.Error != nil {
			p.retryStep()
			return
		}
		// Without a cursor, the pass is due at once.
		cursor, row := &wire.ExpiryCursor{}, response.Get.Values[0]
		if p.isLoaded, p.startAge = true, -timing.MaxPassInterval; row.Found && cursor.UnmarshalVT(row.Value) == nil {
			p.startAge, p.nextSave = time.Duration(cursor.StartAge), e.env.Now()+timing.CursorSaveInterval
			// Two prefixes can have the same hash.
			if len(cursor.Position) > 0 && catalog.GetPrefixRange([]byte(p.prefix)).Contains(cursor.Position) {
				p.position, p.dueAge, p.hasStoredPosition = cursor.Position, min(p.dueAge, p.startAge), true
			}
		}
		e.finishStep(p)
	})
}

// deleteRows commits the deletion of page, which was filtered under the catalog with catalogVersion.
func (p *expiryPass) deleteRows(page *pb.ScanResponse, catalogVersion uint64) {
	e, next := p.task, page.NextKey
	if len(next) == 0 {
		next = nil
	}
	commit := e.newCommit(page.ReadPoint)
	for _, row := range page.Rows {
		commit.ReadKeys, commit.Mutations = append(commit.ReadKeys, row.Key), append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key})
	}
	savesCursor := e.env.Now() >= p.nextSave || next == nil && p.hasStoredPosition
	if savesCursor {
		cursor := &wire.ExpiryCursor{StartAge: int64(p.startAge), Position: next}
		commit.Mutations, p.hasStoredPosition = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: p.getCursorKey(), Value: wire.Marshal(cursor)}), true
	}
	if len(commit.Mutations) == 0 {
		p.position = next
		e.finishStep(p)
		return
	}
	commit.Conditions = []*pb.Condition{{Kind: pb.Condition_VERSION_EQUALS, Key: kv.CatalogKey(p.shard), Version: catalogVersion}}
	e.call(&pb.Request{Commit: commit}, func(response *pb.Response) {
		switch isRowConflict := response.Error.GetCode() == pb.Error_CONFLICT && len(response.Error.Key) > 0 && !kv.IsSystemKey(response.Error.Key); {
		case response.Error == nil:
			e.Stats.ExpiredRowCount.Add(uint64(len(page.Rows)))
			if p.position, p.batchLimit = next, min(2*p.batchLimit, maxBatchKeyCount); savesCursor {
				p.hasStoredPosition, p.nextSave = next != nil, e.env.Now()+timing.CursorSaveInterval
			}
		case !isRowConflict:
			p.retryStep()
			return
		case len(page.Rows) > 1:
			p.batchLimit = uint32(len(page.Rows) / 2)
		default:
			// The row is in use, and is left to the next pass.
			p.position = next
		}
		e.finishStep(p)
	})
}
