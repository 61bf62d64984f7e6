package multiraft

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestAppenderRelaysOnlyForItsSyncedEntries(t *testing.T) {
	follower := startGroup(t).nodes[2]
	request := follower.newAppend("first")
	newRelay := func(voter, term, index uint64) *wire.Relay {
		return &wire.Relay{Response: &plimsollv1.GetResponse{Term: term, Relay: &plimsollv1.RelayedCopy{Voter: voter, Index: index}}}
	}
	voter, term, index := request.To, request.Term, request.Index+1
	valid := newRelay(voter, term, index)
	follower.appender.HandleMessages(1, []wire.Message{
		newRelay(voter+1, term, index), newRelay(voter, term-1, index), newRelay(voter, term, index+1), valid, request,
	})
	requireEqual(t, "relays before the sync", len(follower.relayed), 0)
	follower.log.Sync()
	requireEqual(t, "only the valid relay is delivered", slices.Equal(follower.relayed, []*wire.Relay{valid}), true)
}
