package sim

import (
	"math"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// One client creates and deletes two keys together, and the others require both. checkFailedKey then allows only the first key as a failure.
func TestFailedConditionShowsNoPartOfAnotherTransaction(t *testing.T) {
	const checkerCount, duration = 3, 3 * time.Second
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		if s.scenario.deployment.ShardCount == 1 {
			return
		}
		s.faults.clientsPausedUntil = math.MaxInt64
		p.sleep(2 * time.Second)
		keys, deadline := s.listKeysOfDifferentShards(flagPrefix), s.now+duration
		startClient := func(newRequest func(count int) *pb.CommitRequest) {
			s.startProcess(func(p *process) {
				c := &client{sim: s, process: p, primarySite: east, knowsMembers: true}
				for count := 0; s.now < deadline; count++ {
					c.commit(newRequest(count))
					p.sleep(s.drawDuration(0, 5*time.Millisecond))
				}
			})
		}
		startClient(func(count int) *pb.CommitRequest {
			kind := []pb.Mutation_Kind{pb.Mutation_PUT, pb.Mutation_DELETE}[count%2]
			return &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: kind, Key: keys[0]}, {Kind: kind, Key: keys[1]}}}
		})
		for range checkerCount {
			startClient(func(int) *pb.CommitRequest {
				return &pb.CommitRequest{
					Conditions: []*pb.Condition{{Kind: pb.Condition_PRESENT, Key: keys[0]}, {Kind: pb.Condition_PRESENT, Key: keys[1]}},
					Mutations:  []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: formatKey(accountPrefix, 0)}},
				}
			})
		}
		p.sleep(duration + time.Second)
		s.faults.clientsPausedUntil = 0
	})
}
