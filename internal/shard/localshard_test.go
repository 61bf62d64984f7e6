package shard

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

// newTestShard returns an empty shard without a Raft replica, on node 1.
func newTestShard(t *testing.T) (*localShard, *actortest.Env) {
	t.Helper()
	base, err := membase.NewEngine().OpenBase(0)
	requireEqual(t, "the error of OpenBase", err, nil)
	store, metadata, err := storage.Open(base, storage.Options{})
	requireEqual(t, "the error of storage.Open", err, nil)
	env, scratch := actortest.NewEnv(1), &wire.Scratch{}
	state, _, err := shardstate.Open(store, metadata, scratch)
	requireEqual(t, "the error of shardstate.Open", err, nil)
	return &localShard{env: env, site: newTestSite(), scratch: scratch, store: store, state: state, jobs: jobTracker{env: env}}, env
}

// newTestSite returns node 1's view of a primary whose node 3 is dead.
func newTestSite() *siteView {
	return &siteView{
		SiteState: &wire.SiteState{Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}},
		self:      1, progress: &wire.SiteProgress{}, isDead: func(node kv.NodeID) bool { return node == 3 },
	}
}

// idleActor lets actortest.Env.Flush run the jobs of a part.
type idleActor struct{ actor.Actor }

func (idleActor) Flush() {}

func requireEqual[Value comparable](t *testing.T, description string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}
