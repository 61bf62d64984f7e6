package sim

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The keys of Result.Counts that show the effects of overloads.
const (
	shedCountName          = "shed leadership"
	returnedCountName      = "returned leadership"
	windowWaitCountName    = "wait for a full window"
	windowRefusalCountName = "refusal for a full window"
)

type siteShard struct {
	site  string
	shard uint32
}

// sheddingOffer is a leader's offer to a follower that the placement ranks below it.
type sheddingOffer struct {
	from, to   *machine
	term       uint64
	isAccepted bool
}

// observeRaft follows a shed leadership to its new leader and back, by the heartbeats of each term.
func (s *simulation) observeRaft(from, to *machine, message *wire.Raft) {
	if raftpb.MessageType(message.Type) != raftpb.MsgHeartbeat || kv.ShardID(message.Shard) == kv.ControlGroup {
		return
	}
	key, offers := siteShard{from.settings.Site, message.Shard}, s.monitor.sheddingOffers
	if offer := offers[key]; offer != nil && message.Term > offer.term {
		switch {
		case offer.isAccepted && from == offer.from:
			s.counts[returnedCountName]++
			delete(offers, key)
		case offer.isAccepted:
		case from == offer.to && message.Term == offer.term+1:
			s.counts[shedCountName]++
			offer.isAccepted = true
		default:
			delete(offers, key)
		}
	}
	if state := s.monitor.nodeStates[from.settings.ID]; message.OffersLeadership && state != nil {
		nodes := state.Shards[message.Shard].Nodes
		if rank := slices.Index(nodes, uint32(from.settings.ID)); rank >= 0 && rank < slices.Index(nodes, uint32(to.settings.ID)) {
			offers[key] = &sheddingOffer{from: from, to: to, term: message.Term}
		}
	}
}

// countWindowEvents adds the counters of i's gateway to the run's. It is called once, when i or the run ends.
func (i *instance) countWindowEvents() {
	stats, counts := i.node.Gateway.GetStats(), i.machine.sim.counts
	counts[windowWaitCountName] += int(stats.WindowWaitCount.Load())
	counts[windowRefusalCountName] += int(stats.ShardRefusalCount.Load())
}

// checkLeadersReturned returns an error unless every shard of site is led by its preferred node.
func (s *simulation) checkLeadersReturned(site string) error {
	agent := s.listMembers(site)[0].instance.node.Agent
	for shard, status := range agent.GetStatus().Shards {
		if preferred := agent.GetState().Shards[shard].Nodes[0]; status.Leader != preferred {
			return fmt.Errorf("shard %d of site %s is led by node %d, expected node %d", shard, site, status.Leader, preferred)
		}
	}
	return nil
}
