package sim

import (
	"errors"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const (
	// safeReplicaCount is the lowest replica count at which one disk is a minority.
	safeReplicaCount = 3
	// maxDeferredLossCount bounds the length of a run.
	maxDeferredLossCount = 2
	// reportExpiryTime is how long a status from before a disk loss could pass for its repair.
	reportExpiryTime   = 2500 * time.Millisecond
	crashDetectionTime = 700 * time.Millisecond
)

// The ways to lose a disk. A restored copy is marked as such, and only its observers can notice a reverted one.
// A rolled-back one gets past them too, as after a false override or a revert to the last stamp that they have.
const (
	diskWiped      = "wiped"
	diskLogLost    = "log lost"
	diskRestored   = "restored"
	diskReverted   = "reverted"
	diskRolledBack = "rolled back"
)

// diskLoss is a replacement of a machine's disk.
type diskLoss struct {
	machine *machine
	kind    string
	// backup is the disk at the time at which the loss was drawn.
	backup *disk
}

func (l diskLoss) usesBackup() bool { return l.kind != diskWiped && l.kind != diskLogLost }

// replaceDisk leaves the node down.
func (l diskLoss) replaceDisk() {
	m, s := l.machine, l.machine.sim
	m.logger.Info("replacing the disk", "kind", l.kind)
	s.counts["disk "+l.kind]++
	m.hasLostDisk, m.hasUnrepairedDisk = true, true
	s.recordReplacedDisk()
	m.crash(s.drawChance(0.5))
	switch l.kind {
	case diskWiped:
		m.disk = newDisk(m)
	case diskLogLost:
		m.disk.Log = memlog.New()
	case diskRestored:
		l.backup.appendDurably(restorecheck.MarkRestored(l.backup))
		m.disk = l.backup
		s.allowForksOfRestoredSoleVoter(m)
	case diskRolledBack:
		l.backup.appendDurably(wal.Batch{Metadata: observer.MarkRestored()})
		if m.disk = l.backup; !s.committed.forks.areAllNodesReachable {
			s.allowForksAfterRevert(l.backup)
		}
	default:
		m.disk = l.backup
	}
}

// loseDisk empties a node's disk or only its log now, or restores its present state
// later. A loss that could be that of a majority is deferred until the site is repaired.
func (s *simulation) loseDisk() bool {
	m := s.drawMachine(s.drawSite())
	loss := diskLoss{m, drawElement(s, diskWiped, diskLogLost, diskRestored, diskReverted, diskRolledBack), m.disk.clone()}
	site, _ := s.scenario.deployment.FindSite(m.settings.Site)
	if site.ReplicaCount < safeReplicaCount || s.faults.mayLackRedundancy[site.Name] {
		return s.deferDiskLoss(loss)
	}
	s.faults.mayLackRedundancy[site.Name] = true
	restart := func() {
		if site.Name == west && s.faults.hasLostStandbyData && s.faults.hasChangedRoles {
			// The site may be the primary by now, with groups that were recovered from this disk alone.
			s.deferDiskLoss(loss)
			return
		}
		loss.replaceDisk()
		m.start()
	}
	switch loss.kind {
	case diskRestored:
		s.scheduleUndo(restart)
	case diskReverted, diskRolledBack:
		s.faults.rollbacks = append(s.faults.rollbacks, restart)
	default:
		loss.replaceDisk()
		s.scheduleUndo(m.start)
	}
	return true
}

func (s *simulation) deferDiskLoss(loss diskLoss) bool {
	if len(s.faults.deferredLosses) == maxDeferredLossCount {
		return false
	}
	s.faults.deferredLosses = append(s.faults.deferredLosses, loss)
	return true
}

// loseStandbyData empties any number of the standby's disks, while the primary has all of their data.
func (s *simulation) loseStandbyData() bool {
	if !s.hasStandby() || len(s.monitor.timelineOrder) == 0 {
		return false
	}
	// After a change of roles, west may hold the only copy of a commit. After one of
	// members, a site without any disk would restart from an outdated configuration file.
	if s.faults.hasChangedRoles || s.faults.hasChangedMembers[west] {
		return s.deferDiskLoss(diskLoss{machine: s.drawMachine(s.drawSite()), kind: diskWiped})
	}
	s.faults.mayLackRedundancy[west], s.faults.hasLostStandbyData = true, true
	for range 1 + s.random.IntN(3) {
		m := s.drawMachine(west)
		diskLoss{machine: m, kind: diskWiped}.replaceDisk()
		s.scheduleUndo(m.start)
	}
	return true
}

// injectLateDiskLosses runs after all other faults are healed. Each loss restarts the recovery timeout.
func (s *simulation) injectLateDiskLosses(p *process) {
	s.committed.forks.areAllNodesReachable = true
	for _, rollBack := range s.faults.rollbacks {
		p.sleep(time.Second)
		rollBack()
		s.faults.healTime = s.now
		p.sleep(reportExpiryTime)
	}
	if len(s.faults.deferredLosses) > 0 {
		// An operator's request that is still in flight could change the roles.
		p.sleep(max(reportExpiryTime-(s.now-s.faults.healTime), 0))
		s.waitUntil(p, "progress of requests", s.checkRequestsAnswered)
	}
	for _, loss := range s.faults.deferredLosses {
		s.waitUntil(p, "progress of repair", func() error { return s.checkRepaired(p, loss) })
		s.counts["disk loss after a repair"]++
		s.recordRepair(loss.machine.settings.Site)
		loss.replaceDisk()
		// Once the peers have noticed the crash, the status must show the damage until it is repaired.
		downTime := drawElement(s, 0, crashDetectionTime)
		p.sleep(downTime)
		loss.machine.start()
		s.faults.healTime = s.now
		if downTime == 0 {
			p.sleep(reportExpiryTime)
		}
	}
}

// checkRepaired returns an error unless the status shows that loss is within the promises.
// A primary needs a full set of replicas, which the operator adds. So does a standby
// that has been a primary: one replica of that age would remember no newer timeline.
func (s *simulation) checkRepaired(p *process, loss diskLoss) error {
	site := loss.machine.settings.Site
	if s.waitForRoles(p) != site {
		// A standby may hold the only copy of a lost commit.
		if err := s.checkExportFinished(p); err != nil {
			return err
		}
	}
	isPrimary := s.waitForRoles(p) == site
	if err := s.checkReplicas(site); err != nil {
		s.releaseAwaitedSnapshots(p, site)
		return err
	}
	isLastCopyOfMembers := s.faults.hasChangedMembers[site] && len(s.listMembers(site)) == 1
	needsRedundancy := isPrimary || isLastCopyOfMembers || s.faults.hasChangedRoles && loss.usesBackup()
	if needsRedundancy && s.monitor.siteStates[site].ReplicaCount < safeReplicaCount {
		s.growSite(site)
		return errors.New("the site has too few replicas")
	}
	return nil
}

// growSite requests the next step toward safeReplicaCount.
func (s *simulation) growSite(site string) {
	members := s.listMembers(site)
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: safeReplicaCount}
	if len(members) < safeReplicaCount {
		m := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.settings.Site == site && !slices.Contains(members, m) })]
		request = &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: m.describe()}
		m.start()
	}
	s.faults.hasChangedMembers[site] = true
	s.startProcedure(site, request)
}
