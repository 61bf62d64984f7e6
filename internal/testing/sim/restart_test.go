package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// restartCleanly ends the process once it has synced its log and the record of its stop.
func (m *machine) restartCleanly() {
	m.disk.appendDurably(wal.Batch{Metadata: m.instance.node.StartGate.RecordCleanStop()})
	m.crash(true)
	m.start()
	m.instance.start.followsCleanStop = true
}

// initializeDisk gives a stopped machine the disk that `init --node` creates.
func (m *machine) initializeDisk() {
	batch := node.Bootstrap(m.settings.ID, m.initialState)
	for _, update := range batch.Updates {
		batch.Metadata = append(batch.Metadata, multiraft.MarkSuspect(update.Group))
	}
	m.disk = newDisk(m)
	m.disk.appendDurably(batch)
}

func TestCleanRestartsBesideDeadNode(t *testing.T) {
	runSeeds(t, Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		machines := s.listMachines(east)
		machines[0].crash(s.drawChance(0.5))
		p.sleep(s.drawDuration(200*time.Millisecond, time.Second))
		for _, m := range machines[1:3] {
			m.restartCleanly()
			s.requireStarted(p, m)
			s.requirePut(p, m, formatKey(paddingPrefix, 0))
		}
		machines[0].start()
	}, 6)
}

// requireResolvedSite requires a leader of every group of site, and no transaction in doubt.
func (s *simulation) requireResolvedSite(site string) {
	for _, m := range s.listMembers(site) {
		status := m.getStatus()
		isUnresolved := func(shard *pb.ShardStatus) bool { return shard.Leader == 0 || shard.InDoubtCount > 0 }
		if status.ControlLeader == 0 || slices.ContainsFunc(status.Shards, isUnresolved) {
			s.fail("P3 in doubt", "node %d has the control leader %d and the shards %v", m.settings.ID, status.ControlLeader, status.Shards)
		}
	}
}

func TestSiteBehindCutLinkResolvesAndServesNobody(t *testing.T) {
	runSeeds(t, Options{standbyShapes: []siteShape{{1, 1}, {3, 3}}}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		allowDecisions := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isDecision := message.(*wire.Decide)
			return isDecision
		})
		p.sleep(200 * time.Millisecond)
		heal := s.dropMessages(func(from, to *machine, _ wire.Message) bool { return from.settings.Site != to.settings.Site })
		restartAfter(p, time.Second, slices.Concat(s.listMembers(east), s.listMembers(west))...)
		allowDecisions()
		p.sleep(maxInDoubtTime)
		for _, site := range []string{east, west} {
			s.requireResolvedSite(site)
			m, read := s.listMembers(site)[0], &pb.GetRequest{Keys: [][]byte{formatKey(paddingPrefix, 0)}, ReadPoint: &pb.ReadPoint{Standby: site == west, AnyAge: true}}
			response := s.callUnrecorded(p, m, &pb.Request{Get: read})
			if !strings.Contains(response.GetError().GetMessage(), wire.UnvouchedDiskReason) || m.getStatus().Available {
				s.fail("unvouched node", "node %d has answered a read with {%v}, expected it to wait for the other site", m.settings.ID, response)
			}
		}
		heal()
		s.requireStarted(p, s.listMembers(east)...)
	}, 8, "transaction in doubt")
}

// The site elects leaders on reverted disks, and one node then returns empty, which waits for no observer. The revert is still noticed.
func TestRevertedSiteBehindCutLinkAnswersNothing(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
			machines, key := s.listMembers(east), s.findKeyOfFirstShard(paddingPrefix)
			s.requireSuccess(p, machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
			backups := s.copyDisks(p, machines, false)
			s.requirePut(p, machines[0], key)
			p.sleep(time.Second)
			heal := s.dropMessages(isBetweenSites)
			s.recordHistoryLoss(&historyLoss{survivor: west})
			s.allowForksAfterRevert(backups...)
			startFromBackups(machines, diskReverted, backups)
			p.sleep(3 * time.Second)
			s.requireResolvedSite(east)
			startFromBackups(machines[:1], diskWiped, backups)
			for _, m := range machines[:2] {
				if s.readsAsAbsent(p, m, key, 5*time.Second) {
					s.fail("P4 stale read", "node %d has answered that the acknowledged row %q is absent", m.settings.ID, key)
				}
			}
			heal()
			if p.sleep(time.Second); s.counts["noticed revert"] == 0 {
				s.fail("unvouched node", "no node has noticed the revert")
			}
		})
	}))
}

// Node 3 has answered the first queries, and has no entry when the first leader dies.
func TestFirstStartSurvivesLossOfFirstLeader(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScript(Options{Seed: seed, standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
			s.faults.clientsPausedUntil = time.Hour
			machines := slices.DeleteFunc(s.listMachines(east), func(m *machine) bool { return m.settings.JoinsLater })
			key := s.findKeyOfFirstShard(paddingPrefix)
			replicas := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool {
				return !slices.Contains(m.initialState.Shards[0].Nodes, uint32(m.settings.ID))
			})
			for _, m := range machines {
				m.crash(true)
				m.initializeDisk()
			}
			startMachines(machines...)
			allowEntries := s.dropMessages(func(_, to *machine, message wire.Message) bool {
				report, _ := message.(*wire.LogReport)
				raft, _ := message.(*wire.Raft)
				return to == replicas[2] && (report != nil && report.Shard == 0 || raft != nil && raft.Shard == 0)
			})
			s.requirePut(p, replicas[1], key)
			replicas[0].crash(true)
			allowEntries()
			s.requirePut(p, replicas[1], key)
			panic(endOfScript)
		})
	}))
}
