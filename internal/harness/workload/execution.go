package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Execution is an operation in flight. It implements client.Handler.
//
// It is small, because it passes between cores: the plan is generated again when
// the writes are built, which costs less than the cache misses of storing it.
type Execution struct {
	Operation
	// StartTime is not used by this package.
	StartTime time.Duration

	workload *Workload
	onFinish func(*Execution, client.Result, error)
	// observed is the revision that the last attempt read.
	observed revision
	// writtenBytes is the size of the keys, values and amounts of the last attempt.
	writtenBytes uint32
	target       rowID
	kind         operationKind
	phase        Phase
	shardCount   uint8
	shards       [maxParticipants]kv.ShardID
}

// scratch holds the buffers of one step of an operation.
type scratch struct {
	plan       plan
	checker    valueChecker
	key, value []byte
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// acquireScratch returns a scratch that holds the plan of e. The caller puts it back into scratchPool.
func (e *Execution) acquireScratch() *scratch {
	s := scratchPool.Get().(*scratch)
	s.checker.workload = e.workload
	e.workload.generatePlan(&s.plan, e.ID, e.phase)
	return s
}

func (s *scratch) formatKey(row rowID) []byte {
	s.key = s.checker.workload.keys.appendKey(s.key[:0], row)
	return s.key
}

func (s *scratch) formatValue(row rowID, header revision) []byte {
	s.value = s.checker.workload.appendValue(s.value[:0], row, header)
	return s.value
}

// NewExecution plans operation. Once it has been started and has finished,
// onFinish is called on any goroutine. It must not block, and RecordOutcome must follow.
func (w *Workload) NewExecution(operation Operation, onFinish func(*Execution, client.Result, error)) *Execution {
	e := &Execution{Operation: operation, workload: w, onFinish: onFinish, phase: operation.record.phase}
	s := e.acquireScratch()
	defer scratchPool.Put(s)
	e.kind, e.target = s.plan.kind, s.plan.target
	e.shardCount = uint8(copy(e.shards[:], s.plan.shards))
	return e
}

// Start submits the operation to the store. It does not block.
func (e *Execution) Start(ctx context.Context) {
	w, s := e.workload, scratchPool.Get().(*scratch)
	defer scratchPool.Put(s)
	var readKey []byte
	if e.kind.readsTarget() {
		s.key = w.keys.appendKey(s.key[:0], e.target)
		readKey = s.key
	}
	switch {
	case w.readModifyWrite && e.kind != track && e.kind != fileCustoms:
		w.store.SubmitLocking(ctx, readKey, e)
	case w.isBlocking:
		w.store.SubmitBlocking(ctx, readKey, e)
	default:
		w.store.Submit(ctx, readKey, e)
	}
}

// GetKindName returns the name of the operation's type, such as "book".
func (e *Execution) GetKindName() string { return e.kind.String() }

// Shards returns the shards that the operation touches.
func (e *Execution) Shards() []kv.ShardID { return e.shards[:e.shardCount] }

// Build implements client.Handler.
func (e *Execution) Build(current client.Value, writes *client.OneShot) error {
	return e.BuildWrites(current, writes)
}

// BuildWrites checks current, the value that an attempt has read, and passes the attempt's writes to writer.
func (e *Execution) BuildWrites(current client.Value, writer Writer) error {
	s := e.acquireScratch()
	defer scratchPool.Put(s)
	p := &s.plan
	if !p.kind.readsTarget() {
		writer.RequireAbsent(s.formatKey(p.inserts[0]))
	} else if err := e.observeTarget(s, current); err != nil {
		return err
	}
	e.writtenBytes = 0
	putRow := func(row rowID, header revision) {
		writer.Put(s.formatKey(row), s.formatValue(row, header))
		e.writtenBytes += uint32(len(s.key) + len(s.value))
	}
	if p.rewritesTarget() {
		putRow(p.target, revision{writer: e.ID, rewriteCount: e.observed.rewriteCount + 1})
	}
	for _, row := range p.inserts {
		putRow(row, revision{writer: e.ID})
	}
	for _, entry := range p.postings {
		writer.Add(s.formatKey(rowID{table: accountTable, id: entry.account}), entry.amount)
		e.writtenBytes += uint32(len(s.key) + amountBytes)
	}
	return nil
}

// observeTarget checks a value of the target row and keeps its revision.
func (e *Execution) observeTarget(s *scratch, current client.Value) error {
	if !current.Found {
		e.workload.violations.add(lostWrite, "%s %d did not find %s", s.plan.kind, e.ID, s.formatKey(s.plan.target))
		return fmt.Errorf("%w: a loaded row is absent", ErrViolation)
	}
	var ok bool
	if e.observed, ok = s.checker.checkValue(s.plan.target, current.Data); !ok {
		return fmt.Errorf("%w: a value was never written", ErrViolation)
	}
	return nil
}

// Finish implements client.Handler.
func (e *Execution) Finish(result client.Result, err error) { e.onFinish(e, result, err) }

// RecordOutcome stores the result of the operation in its History.
func (e *Execution) RecordOutcome(commit CommitPoint, err error) {
	e.record.observedWriter, e.record.observedRewriteCount = e.observed.writer, e.observed.rewriteCount
	switch {
	case err == nil:
		e.record.outcome, e.record.commit = Acknowledged, commit
		e.workload.committedBytes.Add(int64(e.writtenBytes))
	case errors.Is(err, client.ErrOutcomeUnknown):
		e.record.outcome = Unknown
	case errors.Is(err, client.ErrConditionFailed):
		e.workload.violations.add(doubleApplication, "operation %d found its own unique key present: %v", e.ID, err)
	case errors.Is(err, client.ErrInvalidArgument):
		e.workload.violations.add(phantomValue, "operation %d was rejected as invalid: %v", e.ID, err)
	}
}

// FormatWrittenKey returns a key that the operation writes. It must not be a read.
func (e *Execution) FormatWrittenKey() []byte {
	s := e.acquireScratch()
	defer scratchPool.Put(s)
	if s.plan.rewritesTarget() {
		return e.workload.keys.appendKey(nil, s.plan.target)
	}
	return e.workload.keys.appendKey(nil, s.plan.inserts[0])
}
