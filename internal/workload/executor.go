package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// Executor runs one operation at a time and reuses its buffers.
type Executor struct {
	valueChecker
	operation   Operation
	plan        plan
	transaction Transaction
	// buffer backs the keys and values of transaction.
	buffer    []byte
	rewritten []byte
}

// maxRetainedBufferBytes keeps thousands of executors from each holding a document.
const maxRetainedBufferBytes = 16 << 10

// NewExecutor returns an Executor for the operations of w.
func (w *Workload) NewExecutor() *Executor {
	e := &Executor{valueChecker: valueChecker{workload: w}}
	e.transaction = Transaction{Rewrite: e.rewriteTarget, ReadModifyWrite: w.readModifyWrite}
	return e
}

// Prepare selects the operation that Execute runs, and returns the shards that
// it touches. The result is valid until the next call.
func (e *Executor) Prepare(operation Operation) []kv.ShardID {
	e.operation = operation
	e.workload.generatePlan(&e.plan, operation.ID, operation.record.phase)
	return e.plan.shards
}

// Execute runs the prepared operation, checks what it reads, and records the outcome in its History.
func (e *Executor) Execute(ctx context.Context) (result client.Result, err error) {
	if e.buffer = e.buffer[:0]; cap(e.buffer) > maxRetainedBufferBytes {
		e.buffer = nil
	}
	if e.plan.kind == track {
		err = e.readTarget(ctx)
	} else {
		e.buildTransaction()
		result, err = e.workload.store.Commit(ctx, &e.transaction)
	}
	switch {
	case err == nil:
		e.operation.record.outcome = Acknowledged
		e.operation.record.commit = CommitPoint{result.Timeline, result.CommitTimestamp}
	case errors.Is(err, client.ErrOutcomeUnknown):
		e.operation.record.outcome = Unknown
	case errors.Is(err, client.ErrConditionFailed):
		e.workload.violations.add(doubleApplication, "%s %d found its own unique key present: %v", e.plan.kind, e.operation.ID, err)
	case errors.Is(err, client.ErrInvalidArgument):
		e.workload.violations.add(phantomValue, "%s %d was rejected as invalid: %v", e.plan.kind, e.operation.ID, err)
	}
	return result, err
}

// CopyWrittenKey returns a key that the prepared read-write transaction writes.
func (e *Executor) CopyWrittenKey() []byte {
	if e.plan.rewritesTarget() {
		return e.workload.keys.appendKey(nil, e.plan.target)
	}
	return e.workload.keys.appendKey(nil, e.plan.inserts[0])
}

func (e *Executor) formatKey(row rowID) []byte {
	start := len(e.buffer)
	e.buffer = e.workload.keys.appendKey(e.buffer, row)
	return e.buffer[start:]
}

func (e *Executor) buildTransaction() {
	t := &e.transaction
	t.RewriteKey, t.Puts, t.Transfers = nil, t.Puts[:0], t.Transfers[:0]
	if e.plan.rewritesTarget() {
		t.RewriteKey = e.formatKey(e.plan.target)
	}
	t.RequireAbsent = !e.plan.rewritesTarget()
	for _, row := range e.plan.inserts {
		key := e.formatKey(row)
		start := len(e.buffer)
		e.buffer = e.workload.appendValue(e.buffer, row, revision{writer: e.operation.ID})
		t.Puts = append(t.Puts, Put{Key: key, Value: e.buffer[start:]})
	}
	for _, entry := range e.plan.postings {
		t.Transfers = append(t.Transfers, Transfer{Key: e.formatKey(rowID{table: accountTable, id: entry.account}), Amount: entry.amount})
	}
}

func (e *Executor) readTarget(ctx context.Context) error {
	current, err := e.workload.store.Get(ctx, Primary, e.formatKey(e.plan.target))
	if err != nil {
		return err
	}
	return e.observeTarget(current)
}

func (e *Executor) rewriteTarget(current client.Value) ([]byte, error) {
	if err := e.observeTarget(current); err != nil {
		return nil, err
	}
	next := revision{writer: e.operation.ID, rewriteCount: e.operation.record.observedRewriteCount + 1}
	e.rewritten = e.workload.appendValue(e.rewritten[:0], e.plan.target, next)
	return e.rewritten, nil
}

// observeTarget checks a value of the target row and records its revision.
func (e *Executor) observeTarget(current client.Value) error {
	if !current.Found {
		e.workload.violations.add(lostWrite, "%s %d did not find %s", e.plan.kind, e.operation.ID, e.formatKey(e.plan.target))
		return fmt.Errorf("%w: a loaded row is absent", ErrViolation)
	}
	header, ok := e.checkValue(e.plan.target, current.Data)
	if !ok {
		return fmt.Errorf("%w: a value was never written", ErrViolation)
	}
	e.operation.record.observedWriter, e.operation.record.observedRewriteCount = header.writer, header.rewriteCount
	return nil
}
