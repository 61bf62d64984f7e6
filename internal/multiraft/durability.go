package multiraft

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// HasAcceptedEntry reports whether the replica is in term, and has synced that term's entry
// at index. An entry for which this has held on a majority of the voters is committed.
// If a write of that entry is under way, a Flush follows it.
func (r *Replica) HasAcceptedEntry(term, index uint64) bool {
	r.watchTail()
	entryTerm, err := r.log.Term(index)
	return err == nil && entryTerm == term && r.Term() == term && r.MayAnswer()
}

func isRelay(message wire.Message) bool { return message.Kind() == (*wire.Relay)(nil).Kind() }

// takeRelays removes the messages for which HasAcceptedEntry holds once the log's next batch is durable. The caller holds the mutex.
func (a *Appender) takeRelays(messages []wire.Message) (relays []*wire.Relay) {
	for position, message := range messages {
		if relay, isRelay := message.(*wire.Relay); isRelay {
			tail, copied := a.tails[kv.ShardID(relay.Shard)], relay.Response.GetRelay()
			if tail != nil && tail.replicaID == copied.GetVoter() && tail.state.Term == relay.Response.Term && copied.Index <= tail.lastIndex {
				relays, messages[position] = append(relays, relay), nil
			}
		}
	}
	return relays
}
