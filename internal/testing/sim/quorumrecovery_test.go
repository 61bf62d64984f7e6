package sim

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
)

// wipeDisks restarts machines with empty disks.
func (s *simulation) wipeDisks(machines ...*machine) {
	for _, m := range machines {
		diskLoss{machine: m, kind: diskWiped}.replaceDisk()
	}
	for _, m := range machines {
		m.start()
	}
}

func (s *simulation) shiftWallClocks(site string, offset time.Duration) {
	for _, m := range s.listMachines(site) {
		m.wallClockOffset += offset
	}
	s.faults.hasClockJumped[site] = true
}

// The standby recovers its quorums twice, with the clocks set back in between, and becomes the
// primary. One of its nodes then returns with a disk from between the two.
func TestDiskFromBetweenTwoQuorumRecoveriesOverridesNothing(t *testing.T) {
	for _, kind := range []string{diskRestored, diskRolledBack} {
		for _, backupDelay := range []time.Duration{2 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(kind, " ", backupDelay), func(t *testing.T) {
				runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
					machines := s.listMachines(west)
					s.shiftWallClocks(west, time.Hour)
					s.wipeDisks(machines[1:]...)
					p.sleep(backupDelay)
					loss := diskLoss{machines[0], kind, machines[0].disk.clone()}
					s.shiftWallClocks(west, -time.Hour)
					s.wipeDisks(machines...)
					p.sleep(10 * time.Second)
					s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
					s.deferDiskLoss(loss)
				})
			})
		}
	}
}

// saveDisks returns a function that restarts machines with their present disks, declared as restored.
func saveDisks(machines ...*machine) (restore func()) {
	var losses []diskLoss
	for _, m := range machines {
		losses = append(losses, diskLoss{m, diskRestored, m.disk.clone()})
	}
	return func() {
		for _, loss := range losses {
			loss.replaceDisk()
		}
		for _, m := range machines {
			m.start()
		}
	}
}

// The whole standby goes back to a backup, and becomes the primary. A disk
// from between the backup and its restore has higher terms and versions than that backup.
func TestDiskThatIsNewerThanRestoredStandbyOverridesNoPrimary(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		restoreAll := saveDisks(machines...)
		s.wipeDisks(machines[1:]...)
		// The groups are saved while this node is their only voter.
		for machines[0].getStatus().Shards[0].Term < 1<<40 {
			p.sleep(10 * time.Millisecond)
		}
		loss := diskLoss{machines[0], diskRestored, machines[0].disk.clone()}
		restoreAll()
		p.sleep(5 * time.Second)
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
		s.deferDiskLoss(loss)
	})
}

// The control group is recovered from a state with a lower Mode than a shard has on a disk that returns later.
func TestShardWithModeOfLostStateFollowsRecoveredSite(t *testing.T) {
	runTwoSiteScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		restoreFirst := saveDisks(machines[0])
		s.wipeDisks(machines...)
		p.sleep(6 * time.Second)
		restoreSecond := saveDisks(machines[1])
		s.wipeDisks(machines[1])
		restoreFirst()
		p.sleep(4 * time.Second)
		restoreSecond()
	})
}

// A base outlives its log and the state that it had its Mode from. The control group goes on from an older disk.
func TestBaseWithModeOfLostStateFollowsRestoredSite(t *testing.T) {
	runTwoSiteScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		// The control group is saved while it has one voter, so that it needs no quorum recovery later.
		s.wipeDisks(machines[1])
		for machines[0].instance.node.Agent.GetState().Version < 1<<40 {
			p.sleep(time.Millisecond)
		}
		restoreFirst := saveDisks(machines[0])
		s.wipeDisks(machines...)
		p.sleep(6 * time.Second)
		diskLoss{machine: machines[1], kind: diskLogLost}.replaceDisk()
		restoreFirst()
		machines[1].start()
	})
}

// A standby is fenced while it follows a new timeline, which a restored one does without an operator.
func TestFencedStandbyRecoversItsControlGroup(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		restoreAll := saveDisks(machines...)
		s.switchOverAndBack(p)
		restoreAll()
		for machines[0].instance.node.Agent.GetState().Mode.Role != wire.Role_ROLE_FENCED_STANDBY {
			p.sleep(time.Millisecond)
		}
		s.wipeDisks(machines[1:]...)
	})
}

// The control group is recovered from a node that has missed some states. A disk that has them returns later.
func TestDiskWithLostStatesDoesNotOverrideRecoveredControlGroup(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		machines[2].crash(true)
		for range 10 {
			for _, kind := range []pb.ProcedureKind{pb.ProcedureKind_SUSPEND_STANDBY, pb.ProcedureKind_RESUME_STANDBY} {
				s.requireProcedure(p, s.machines[0], kind)
				p.sleep(300 * time.Millisecond)
			}
		}
		loss := diskLoss{machines[0], diskRestored, machines[0].disk.clone()}
		s.wipeDisks(machines[:2]...)
		machines[2].start()
		p.sleep(10 * time.Second)
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
		s.deferDiskLoss(loss)
	})
}

// A disk of the earlier standby would otherwise override the state of the later one.
func TestStandbyWithoutDisksRestartsAboveItsLostState(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		if p.sleep(time.Second); !s.hasStandby() {
			return
		}
		var previousVersion uint64
		for range 2 {
			for _, m := range s.listMachines(west) {
				diskLoss{machine: m, kind: diskWiped}.replaceDisk()
				m.wallClockOffset -= time.Hour
			}
			for _, m := range s.listMachines(west) {
				m.start()
			}
			p.sleep(5 * time.Second)
			version := s.monitor.siteStates[west].Version
			if version <= previousVersion {
				s.fail("state version", "the standby restarted at version %d after version %d", version, previousVersion)
			}
			previousVersion = version
		}
	})
}

// The control group on the restored disk has an older state than the node's peer, which has no control replica yet.
func TestRestoredControlGroupAdoptsStateOfRestartedStandby(t *testing.T) {
	runTwoSiteScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		s.wipeDisks(machines...)
		hasState := func() bool { return machines[1].getStatus().Role == pb.SiteRole_STANDBY }
		// The group is saved while it has one voter.
		for !hasState() || machines[1].getStatus().ControlLeader == 0 {
			p.sleep(10 * time.Millisecond)
		}
		loss := diskLoss{machines[0], diskRestored, machines[0].disk.clone()}
		for s.wipeDisks(machines...); !hasState(); {
			p.sleep(10 * time.Millisecond)
		}
		loss.replaceDisk()
		loss.machine.start()
	})
}

// An operator runs `init` on the replaced disk of a primary that has one replica per shard.
func TestRepeatedInitDoesNotServeEmptyShards(t *testing.T) {
	runTwoSiteScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
		p.sleep(time.Second)
		lost := s.listMachines(west)[1]
		s.destroyDisk(lost)
		lost.disk.appendDurably(node.Bootstrap(lost.settings.ID, lost.initialState))
		lost.start()
		p.sleep(4 * time.Second)
		for _, shard := range s.faults.destroyedShards {
			if status := s.listMachines(west)[0].getStatus().Shards[shard]; status.Leader != 0 {
				s.fail("P10 empty disk", "a shard without its data has the status {%v}", status)
			}
		}
		s.failOverFrom(p, lost)
	})
}
