package shard

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestEpochSourceRequestsMoreOftenAfterWrite(t *testing.T) {
	env := actortest.NewEnv(1)
	source := epochSource{env: env, site: newTestSite()}
	source.site.intervalScale = 1
	countRequests := func(duration time.Duration) int {
		for end := env.Clock + duration; env.Clock < end; env.Clock += timing.TickInterval {
			source.maybeRequestEpoch()
		}
		return len(actortest.Take[*wire.FreshEpochRequest](env))
	}
	countRequests(2 * timing.WriteActivityTimeout)
	requireEqual(t, "the idle request count", countRequests(timing.IdleCloseInterval), 1)
	source.recordActivity()
	requireEqual(t, "the active request count", countRequests(timing.IdleCloseInterval), int(timing.IdleCloseInterval/timing.ActiveCloseInterval))
	source.site.intervalScale = timing.MaxIntervalScale
	requireEqual(t, "the active request count at the largest scale", countRequests(timing.IdleCloseInterval), 1)
}
