package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// BenchmarkHotAccount reports the time that three replicas and the standby together spend on a
// cross-shard Add to one key. In virtual time it runs 60,000 a second, each undecided for 30 ms.
func BenchmarkHotAccount(b *testing.B) {
	const preparesPerTick, undecidedTickCount = 600, 3
	c := newClusterWithShards(b, 1, 1)
	for _, n := range c.nodes {
		c.restartWithMemory(n, 2<<30)
	}
	// The preferred node takes the leadership back first.
	c.advance(2 * timing.RebalanceDelay)
	leader := c.waitForLeader(c.primary)
	template := c.newCrossShardPrepare(newAdd(fmt.Sprintf("namespace/account/{%010x}", 1), kv.UnboundedOperand(123456)))
	var undecided [undecidedTickCount][]*wire.Decide
	b.ReportAllocs()
	for tick := 0; b.Loop(); tick++ {
		decisions := undecided[tick%undecidedTickCount]
		for _, index := range rand.Perm(len(decisions)) {
			leader.worker.Receive(gatewayNode, decisions[index])
		}
		start := c.issueTimestamp()
		for range preparesPerTick {
			id := kv.NewTxnID(start.Epoch(), 0, rand.Uint64())
			leader.worker.Receive(gatewayNode, &wire.Prepare{
				IdHigh: id.High, IdLow: id.Low, StartTimestamp: uint64(start), Timeline: template.Timeline,
				Participants: template.Participants, Mutations: template.Mutations,
			})
		}
		c.advance(timing.TickInterval)
		decisions = decisions[:0]
		for _, message := range c.inbox {
			vote := message.(*wire.Vote)
			commitTimestamp := c.requireVote(vote, prepared, noFailure) + kv.Timestamp(rand.N(preparesPerTick))
			decisions = append(decisions, &wire.Decide{IdHigh: vote.IdHigh, IdLow: vote.IdLow, Timeline: vote.Timeline, CommitTimestamp: uint64(commitTimestamp)})
		}
		undecided[tick%undecidedTickCount], c.inbox = decisions, c.inbox[:0]
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*preparesPerTick), "ns/add")
}
