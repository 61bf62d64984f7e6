package shard

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// jobTracker runs and counts the background jobs that use one shard's store.
type jobTracker struct {
	env    actor.Env
	shard  kv.ShardID
	count  int
	onIdle func()
}

// run runs job in the background, and then done. A storage error stops the node.
func (t *jobTracker) run(job func() error, done func()) {
	t.count++
	var err error
	t.env.Go(func() { err = job() }, func() {
		if err != nil {
			t.fail(err)
		}
		t.finishJob(done)
	})
}

// runInfallible implements rowdiff.JobRunner.
func (t *jobTracker) runInfallible(job, done func()) {
	t.run(func() error { job(); return nil }, done)
}

// finishJob ends a job that count includes. done may start another.
func (t *jobTracker) finishJob(done func()) {
	t.count--
	done()
	t.maybeReportIdle()
}

// waitUntilIdle calls done once no job is left.
func (t *jobTracker) waitUntilIdle(done func()) {
	t.onIdle = done
	t.maybeReportIdle()
}

func (t *jobTracker) maybeReportIdle() {
	if done := t.onIdle; done != nil && t.count == 0 {
		t.onIdle = nil
		done()
	}
}

// fail stops the node.
func (t *jobTracker) fail(err error) { t.env.Fail(fmt.Errorf("shard %d: %w", t.shard, err)) }
