package node

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/forwarding"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// A node may restart with any worker count, because no file depends on it.
func TestNodeLeadsItsShardsWithAnyWorkerCount(t *testing.T) {
	const self, shardCount = kv.NodeID(1), 5
	state := control.NewInitialState(&config.Config{
		DeploymentID: "test", ShardCount: shardCount,
		Sites: []config.Site{{Name: "east", Role: config.Primary, ReplicaCount: 1}},
		Nodes: []config.Node{{ID: self, Site: "east"}},
	}, "east")
	log, engine := memlog.New(), membase.NewEngine()
	log.Append(Bootstrap(self, state), nil)

	for _, workerCount := range []int{1, 3, 2} {
		log.Sync()
		log = log.Clone()
		env := actortest.NewEnv(uint64(workerCount))
		n, err := New(
			Config{Self: self, InitialState: state, LagLimit: timing.DefaultLagLimit, Assignment: actor.Assignment{WorkerCount: workerCount}, WorkerMemoryBytes: 64 << 20},
			Host{Forwarder: forwarding.New(self), GetEnv: func(actor.ID) actor.Env { return env }, ReadClocks: env.ReadClocks, Log: log, Engine: engine})
		if err != nil {
			t.Fatal(err)
		}
		runNode(n, env, log)
		if count := n.ShardStats.ElectionCount.Load(); count != shardCount {
			t.Errorf("with %d workers the node won %d elections, expected one for each of %d shards", workerCount, count, shardCount)
		}
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

// runNode ticks the actors, which share env, and routes their messages to each other.
func runNode(n *Node, env *actortest.Env, log *memlog.Log) {
	const roundCount = 100
	actors := n.ListActors()
	for range roundCount {
		log.Sync()
		for _, target := range actors {
			env.Advance(target, timing.TickInterval)
		}
		for _, sent := range actortest.Take[wire.Message](env) {
			first, end := actor.Assignment{WorkerCount: len(n.Workers)}.Route(sent.Message)
			for _, target := range actors[first:end] {
				env.Deliver(target, sent.To, sent.Message)
			}
		}
	}
}
