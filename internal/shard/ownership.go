package shard

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A shard would report another shard's row as absent, and store a write to it where no read finds it.
// Only a bug can route a key that way, so the node stops instead.

// assertOwnsRequest covers the keys that message reads or writes. A range has keys of many shards.
func (s *localShard) assertOwnsRequest(message wire.Message) {
	switch request := message.(type) {
	case *wire.Read:
		s.assertOwnsRead(request)
	case *wire.Lock:
		s.assertOwnsRead(request.Read)
	case *wire.Prepare:
		s.assertOwnsPrepare(request)
	}
}

func (s *localShard) assertOwnsRead(read *wire.Read) {
	s.assertOwnsKeys(read.GetKeys()...)
	s.assertOwnsPrepare(read.GetCheck())
}

func (s *localShard) assertOwnsPrepare(prepare *wire.Prepare) {
	s.assertOwnsKeys(prepare.GetReadKeys()...)
	for _, condition := range prepare.GetConditions() {
		s.assertOwnsKeys(condition.Key)
	}
	s.assertOwnsMutations(prepare.GetMutations())
}

func (s *localShard) assertOwnsMutations(mutations kv.Mutations) {
	for mutation := range mutations.All() {
		s.assertOwnsKeys(mutation.Key)
	}
}

// assertOwnsKeys does nothing until the site's state has given the shard count.
func (s *localShard) assertOwnsKeys(keys ...[]byte) {
	shardCount := len(s.site.Shards)
	if shardCount == 0 {
		return
	}
	for _, key := range keys {
		if owner := kv.ShardOfKey(key, shardCount); owner != s.shard {
			// A panic, unlike actor.Env.Fail, keeps the caller from acting on the key.
			panic(fmt.Errorf("shard %d got a key of shard %d", s.shard, owner))
		}
	}
}
