package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

// resources is what the replicas of one worker share. Each part of a replica gets only the fields that it needs.
type resources struct {
	env     actor.Env
	config  Config
	site    siteView
	scratch wire.Scratch
	budgets budgets
	flushes flushQueue
	polled  polledReplicas
	timers  flushTimers
	// areLeadersOutdated is set when the result of replicaSet.listLeaders or listStandbyReplicas may have changed.
	areLeadersOutdated bool
	// hasFollowerWork makes the next tick visit all replicas, and not only the leaders.
	hasFollowerWork bool
	maintenance     maintenanceSchedule
	quiescence      quiescence

	epochs    epochSource
	reporter  reporter
	responder responder
	pins      pinStore
	digests   digestQueue
	pacers    rowdiff.Pacers
	spool     lostSpool

	slowReads  slowReads
	sizeHints  sizeHints
	scanQueues scanQueues

	lockBudget       *locks.Budget
	lockPool         locks.Pool[*transaction]
	voteKeys         locks.KeyTable
	freeTransactions intrusive.FreeList[transaction]
}

func newResources(env actor.Env, log wal.Log, config Config, isDead func(kv.NodeID) bool) *resources {
	shared := &resources{
		env: env, config: config, budgets: newBudgets(config), lockBudget: locks.NewBudget(int(config.MemoryBytes) / lockMemoryDivisor),
		site:      siteView{SiteState: &wire.SiteState{}, self: config.Node, progress: &wire.SiteProgress{}, isDead: isDead, intervalScale: 1},
		slowReads: slowReads{}, sizeHints: sizeHints{}, scanQueues: newScanQueues(),
	}
	shared.scratch.Encoder = config.Encoder
	shared.epochs = epochSource{env: env, site: &shared.site, worker: config.Actor}
	shared.reporter = reporter{env: env, site: &shared.site}
	shared.pins = pinStore{env: env, log: log, site: &shared.site, worker: config.Actor}
	shared.responder = responder{env: env, self: config.Node, pins: &shared.pins.pinTable, deliverLocally: config.DeliverReadResult}
	shared.digests = digestQueue{env: env, responder: &shared.responder}
	shared.spool = lostSpool{env: env, pageCount: &config.Stats.SpooledPageCount, uncomparedCount: &config.Stats.UncomparedWorkerCount}
	shared.spool.uncomparedCount.Add(1)
	return shared
}
