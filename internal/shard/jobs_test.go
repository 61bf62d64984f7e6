package shard

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
)

func TestJobTrackerIsIdleOnlyAfterFollowUpJobs(t *testing.T) {
	env, events := actortest.NewEnv(1), ""
	jobs := jobTracker{env: env}
	jobs.runInfallible(func() {}, func() { jobs.runInfallible(func() { events += "follow-up " }, func() {}) })
	jobs.waitUntilIdle(func() { events += "idle" })
	env.Flush(idleActor{})
	requireEqual(t, "the order of events", events, "follow-up idle")
}
