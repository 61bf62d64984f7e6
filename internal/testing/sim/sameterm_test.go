package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// With more shards, one of them nearly always has leaders that find each other, and its fence hides the others' failure to.
func TestTwoMajoritiesInOneTermFenceTheSite(t *testing.T) {
	options := Options{hasLargePrimary: true, shardCount: 1, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}}}
	runSeeds(t, options, (*simulation).splitSiteInOneTerm, 24)
}

// splitSiteInOneTerm moves both groups off two of their voters, and rolls those back. All leaders have one term when the majorities meet.
func (s *simulation) splitSiteInOneTerm(p *process) {
	s.faults.clientsPausedUntil = math.MaxInt64
	indexes := s.random.Perm(3)
	majority, backups, _ := s.moveShardOffReplicas(p, indexes[:2]...)
	s.requirePut(p, s.machines[indexes[2]], s.findKeyOfFirstShard(paddingPrefix))
	// The majorities share the third voter, only its node, or nothing.
	switch third := s.machines[indexes[2]]; drawElement(s, "kept", "wiped", "moved") {
	case "wiped":
		p.sleep(reportExpiryTime)
		startFromBackups([]*machine{third}, diskWiped, []*disk{nil})
	case "moved":
		third.crash(true)
	}
	p.sleep(5 * time.Second)
	members := s.listMembers(east)
	for _, m := range members {
		m.crash(true)
	}
	s.recordHistoryLoss(&historyLoss{survivor: east, isSplit: true})
	startFromBackups(majority, diskRolledBack, backups)
	p.sleep(3 * time.Second)
	s.runRequest(p, majority[0], addOverride(&pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}))
	// A follower of the rolled-back majority may adopt the newer state of the other before it becomes the leader.
	changesLeader := s.drawChance(0.5)
	reconnect := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		isSiteTraffic := isMessageOfType[*wire.SiteUpdate](message) || isMessageOfType[*wire.Heartbeat](message)
		return slices.Contains(majority, from) != slices.Contains(majority, to) && (!changesLeader || !isSiteTraffic)
	})
	for _, m := range members {
		m.start()
	}
	p.sleep(time.Second)
	s.overrideStartWaits(east)
	p.sleep(3 * time.Second)
	var successors []*machine
	if changesLeader {
		successors = majority
	}
	s.electLeadersInOneTerm(p, successors)
	reconnect()
	s.faults.healTime = s.now
	s.waitUntil(p, "progress of the fence", func() error {
		for _, m := range members {
			if state := m.instance.gatewayState; len(state.GetFence().GetSplitShards()) == 0 {
				return fmt.Errorf("node %d has the state {%v}", m.settings.ID, state)
			}
		}
		return nil
	})
	s.finishWithDetachment(p, s.listMembersExcept(majority))
}

// electLeadersInOneTerm makes every Raft leader campaign in the same term. A leader among successors leaves that to another of them.
// On processes, two majorities of a group get there by chance, because each learns the other's term from the voter that they share.
func (s *simulation) electLeadersInOneTerm(p *process, successors []*machine) {
	const term = 1 << 34
	defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
		heartbeat, _ := message.(*wire.Raft)
		if raftpb.MessageType(heartbeat.GetType()) != raftpb.MsgHeartbeat || heartbeat.Term >= term {
			return false
		}
		order := &wire.Raft{Shard: heartbeat.Shard, Type: uint32(raftpb.MsgTimeoutNow), From: heartbeat.From, To: heartbeat.From, Term: term}
		if !slices.Contains(successors, from) {
			from.instance.deliver(from.settings.ID, order)
		} else if order.To = heartbeat.To; slices.Contains(successors, to) {
			to.instance.deliver(from.settings.ID, order)
		}
		return false
	})()
	p.sleep(time.Second)
}
