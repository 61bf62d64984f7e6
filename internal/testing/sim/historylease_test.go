package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// probeID marks the requests that a test sends to a replica in place of a gateway.
const probeID = 0x9e0be

// returningReplica has a row that the rolled-back majority of shard 0 lacks, and a snapshot with that row.
type returningReplica struct {
	intact, peer *machine
	lostKey      []byte
	snapshot     *pb.ReadPoint
}

func (s *simulation) callUnrecorded(p *process, m *machine, request *pb.Request) *pb.Response {
	return awaitResult(p, 5*time.Second, func(complete func(*pb.Response)) { s.submitUnrecorded(m, request, complete) })
}

// returnToRolledBackMajority returns at the moment at which the absence of the shard's former leader ends.
func (s *simulation) returnToRolledBackMajority(p *process, absenceKind string) returningReplica {
	var replicas []*machine
	for _, id := range s.monitor.siteStates[east].Shards[0].Nodes {
		replicas = append(replicas, s.machines[id-1])
	}
	r, majority := returningReplica{intact: replicas[0], peer: replicas[1], lostKey: s.findKeyOfFirstShard(paddingPrefix)}, replicas[1:]
	backups := s.copyDisks(p, majority, false)
	for range 3 {
		// The GC threshold passes the epochs of the copies.
		p.sleep(time.Second)
		s.skipped += 6 * time.Minute
	}
	s.requirePut(p, r.intact, r.lostKey)
	r.snapshot = s.callUnrecorded(p, r.intact, &pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 60_000}}).PinSnapshot.ReadPoint
	p.sleep(time.Second)
	endAbsence := s.startAbsenceOfKind(r.intact, absenceKind)
	for _, m := range majority {
		m.crash(true)
	}
	p.sleep(time.Second)
	s.recordHistoryLoss(&historyLoss{survivor: east})
	startFromBackups(majority, diskRolledBack, backups)
	s.requirePut(p, r.peer, s.findKeyOfFirstShard(paddingPrefix+"b"))
	endAbsence()
	return r
}

func (r returningReplica) newPinnedRead() *wire.Read {
	return &wire.Read{RequestId: probeID, Timeline: r.intact.initialState.Mode.Timeline, Timestamp: r.snapshot.Timestamp, Keys: [][]byte{r.lostKey}, Pinned: true}
}

// The requests are ones that the second history can make, and that need no confirmation of a leadership.
func TestDivergedReplicaAnswersNothingFromLostHistory(t *testing.T) {
	t.Parallel()
	for _, kind := range absenceKinds {
		t.Run(kind, func(t *testing.T) {
			var answers []string
			require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
				r := s.returnToRolledBackMajority(p, kind)
				s.dropMessages(func(from, to *machine, message wire.Message) bool {
					isAnswer := false
					switch reply := message.(type) {
					case *wire.Raft:
						// The replica does not learn that it has diverged.
						return from == r.intact || to == r.intact
					case *wire.Changes:
						isAnswer = reply.FeedId == probeID && reply.Status == wire.Changes_FOUND
					case *wire.ReadResult:
						isAnswer = reply.RequestId == probeID && reply.Failure == wire.Failure_FAILURE_NONE
					case *wire.Vote:
						isAnswer = reply.IdLow == probeID && reply.State != wire.TxnState_TXN_STATE_UNKNOWN
					}
					if name := fmt.Sprintf("%T", message); isAnswer && !slices.Contains(answers, name) {
						answers = append(answers, name)
					}
					return false
				})
				timeline, timestamp := r.intact.initialState.Mode.Timeline, r.snapshot.Timestamp+1
				for range 100 {
					for _, request := range []wire.Message{
						&wire.FetchChanges{FeedId: probeID, Timeline: timeline, After: timestamp - 1, UpTo: timestamp},
						&wire.Pin{RequestId: probeID, PinId: probeID, Timeline: timeline, Timestamp: timestamp, TtlMs: 1000},
						&wire.Read{RequestId: probeID, Timeline: timeline, Timestamp: timestamp, Keys: [][]byte{r.lostKey}},
						&wire.Query{IdHigh: 1 << 16, IdLow: probeID, Timeline: timeline},
					} {
						s.sendMessage(r.peer, r.intact.settings.ID, request)
					}
					p.sleep(10 * time.Millisecond)
				}
			}))
			require.Empty(t, answers)
		})
	}
}

func TestRebuiltReplicaServesNoSnapshotOfLostHistory(t *testing.T) {
	t.Parallel()
	var results []*wire.ReadResult
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
		r := s.returnToRolledBackMajority(p, "paused")
		s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			if result, _ := message.(*wire.ReadResult); result.GetRequestId() == probeID && result.Failure == wire.Failure_FAILURE_NONE {
				results = append(results, result.CloneVT())
			}
			return false
		})
		for range 400 {
			s.sendMessage(r.peer, r.intact.settings.ID, r.newPinnedRead())
			p.sleep(50 * time.Millisecond)
		}
	}))
	require.NotEmpty(t, results, "an open snapshot needs no history lease")
	for _, result := range results {
		require.True(t, result.Values[0].Found)
	}
}

// A shard whose majority is on other nodes keeps the epochs that the control group has lost.
func TestRolledBackSequencerSkipsTimestampsOfShards(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSeeds(func(seed uint64) error {
		return checkScriptAlone(Options{Seed: seed, hasLargePrimary: true, standbyShapes: []siteShape{{}}}, func(s *simulation, p *process) {
			var voters []*machine
			for _, id := range s.monitor.siteStates[east].Control.Nodes {
				voters = append(voters, s.machines[id-1])
			}
			backups := s.copyDisks(p, voters, false)
			for range 4 {
				// Each leader reserves a range of epochs.
				s.copyDisks(p, voters, true)
			}
			// In half of the runs, only the shards' logs have the timestamps.
			for _, m := range s.listMachines(east) {
				if seed%2 == 0 || slices.Contains(voters, m) {
					m.crash(true)
				}
			}
			s.recordHistoryLoss(&historyLoss{survivor: east})
			startFromBackups(voters, diskRolledBack, backups)
			for _, m := range s.listMachines(east) {
				m.start()
			}
			for tag := range tagCount {
				s.requirePut(p, voters[0], formatKey(paddingPrefix, tag))
				point := s.callUnrecorded(p, voters[0], &pb.Request{Begin: &pb.BeginRequest{}}).Begin.ReadPoint
				if completed := uint64(s.monitor.timelineOrder[0].completed); point.Timestamp < completed {
					s.fail("P4 real-time order", "a transaction began at %d, after the acknowledgment of a commit at %d", point.Timestamp, completed)
				}
			}
		})
	}))
}
