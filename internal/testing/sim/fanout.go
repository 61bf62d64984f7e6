package sim

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// probeTerms does what a client does beside a direct read that has just reached m. The result passes
// a response on to deliver if the probed nodes confirm it, and otherwise replaces it by an error.
func (s *simulation) probeTerms(m *machine, request *pb.GetRequest, deliver func(*pb.Response)) func(*pb.Response) {
	var reports []*pb.ReplicaTerms
	maxDelay := drawElement(s, 0, s.scenario.siteLatency)
	for _, probed := range s.listMachines(m.settings.Site) {
		s.schedule(s.drawDuration(0, maxDelay), func() {
			if probed.instance != nil && !s.drawChance(s.faults.clientLossChance) {
				reports = append(reports, probed.instance.node.Terms.GetTerms())
			}
		})
	}
	deadline, shard := s.now+maxDelay+1, int(kv.ShardOfKey(request.Keys[0], s.scenario.deployment.ShardCount))
	return func(response *pb.Response) {
		if len(response.Get.GetVoters()) == 0 {
			deliver(response)
			return
		}
		s.schedule(max(0, deadline-s.now), func() {
			if s.counts["direct read"]++; !response.Get.IsConfirmedBy(shard, reports) {
				s.counts["direct read that was not confirmed"]++
				response = &pb.Response{Error: &pb.Error{Code: pb.Error_UNAVAILABLE}}
			}
			deliver(response)
		})
	}
}

// listShards returns the participants of request, which has no ranges.
func (s *simulation) listShards(request *pb.CommitRequest) (shards []uint32) {
	keys := slices.Clone(request.ReadKeys)
	for _, condition := range request.Conditions {
		keys = append(keys, condition.Key)
	}
	for _, mutation := range request.Mutations {
		keys = append(keys, mutation.Key)
	}
	for _, key := range keys {
		shards = append(shards, uint32(kv.ShardOfKey(key, s.scenario.deployment.ShardCount)))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// findLeader returns the leader of shard as some node of the client's primary site knows it, or that node.
func (c *client) findLeader(shard uint32) *machine {
	m := c.sim.drawMachine(c.primarySite)
	if m.instance != nil {
		if leader := m.instance.node.Gateway.GetTopology().ShardLeaders[shard]; leader != 0 {
			return c.sim.machines[leader-1]
		}
	}
	return m
}

// collectVotes sends request to the leaders of its shards, and reports whether their responses show a
// commit. It occasionally stops halfway, as a client that dies would.
func (c *client) collectVotes(request *pb.CommitRequest) bool {
	s := c.sim
	var leaders []*machine
	copies := map[*machine]*pb.CommitRequest{}
	for _, shard := range s.listShards(request) {
		leader := c.findLeader(shard)
		if copies[leader] == nil {
			leaders, copies[leader] = append(leaders, leader), request.CloneVT()
			s.history.originals[copies[leader]] = request
		}
		copies[leader].VoteShards = append(copies[leader].VoteShards, shard)
	}
	return awaitResult(c.process, clientTimeout, func(complete func(bool)) {
		missingCount, highestVote := len(leaders), uint64(0)
		for _, leader := range leaders {
			if s.drawChance(0.02) {
				return
			}
			s.schedule(s.drawDuration(0, 2*clientLatency), func() {
				s.submit(leader, &pb.Request{Commit: copies[leader]}, func(response *pb.Response) {
					vote := response.GetCommit().GetHighestVote()
					if vote == 0 {
						s.schedule(clientLatency, func() { complete(response.GetCommit() != nil) })
						return
					}
					if missingCount, highestVote = missingCount-1, max(highestVote, vote); missingCount == 0 {
						s.counts["commit that a client derived from votes"]++
						s.recordAcknowledgment(&call{machine: leader, transaction: s.history.transactions[request]}, kv.Timestamp(highestVote))
						s.schedule(clientLatency, func() { complete(true) })
					}
				})
			})
		}
	})
}
