package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkRestoredSoleVoter wipes two disks of a standby of three, and keeps the re-formed groups from getting a second voter.
// It saves the survivor's disk, lets the standby confirm a later commit, and runs script.
func checkRestoredSoleVoter(script func(s *simulation, p *process, voter *machine, restore func())) error {
	return checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, hasWitness: true, standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, p *process) {
			machines := s.listMembers(west)
			allowGrowth := s.dropMessages(func(_, to *machine, message wire.Message) bool {
				raft, isRaft := message.(*wire.Raft)
				return isRaft && to == machines[0] && raftpb.MessageType(raft.Type) == raftpb.MsgAppResp
			})
			s.faults.hasLostStandbyData = true
			s.wipeDisks(machines[1:]...)
			s.waitForCondition(p, "the re-formation of the control group", func() bool { return s.monitor.siteStates[west].LastRecoveryVersion != 0 })
			p.sleep(10 * time.Second)
			restore := saveDisks(machines[0])
			s.requirePut(p, s.machines[0], []byte("later"))
			p.sleep(2 * time.Second)
			script(s, p, machines[0], func() {
				restore()
				allowGrowth()
			})
		})
	})
}

func TestRestoredSoleControlVoterIsNotPromotedBelowItsCut(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRestoredSoleVoter(func(s *simulation, p *process, voter *machine, restore func()) {
		s.stopWholeSite(east)
		restore()
		p.sleep(5 * time.Second)
		s.requireDetachAdvice(p, voter)
		// The refusal must outlast the mark of the disk.
		voter.crash(true)
		voter.start()
		p.sleep(5 * time.Second)
		s.requireDetachAdvice(p, voter)
	}))
}

// The original may be cut off, and promoted with the witness.
func TestRestoredSoleControlVoterHasNoVote(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkRestoredSoleVoter(func(s *simulation, p *process, _ *machine, restore func()) {
		s.monitor.arbitration.isAdmissionBlocked = true
		healWitness := s.cutLocations(east, witnessLocation)
		restore()
		p.sleep(s.getLeaseExpiryTime() + 10*time.Second)
		s.requireNoService(p, east)
		healWitness()
		s.requireService(p, east)
		p.sleep(10 * time.Second)
		s.stopWholeSite(east)
		s.requireDecision(p, west, newPromotion())
	}))
}
