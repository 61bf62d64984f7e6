package consensus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

const replicaCount = 5

// schedule drives a group of twins with random events, on a network that loses, repeats and reorders messages.
type schedule struct {
	t       require.TestingT
	random  *rand.Rand
	twins   []*twin
	network []*wire.Raft
	// faultPercent scales the rate of the events that disturb a leader.
	faultPercent int
	// isolated is zero, or the replica whose messages are lost.
	isolated uint64
	// history has the term of each index that some replica has applied.
	history  map[uint64]uint64
	coverage *coverage
}

// coverage counts the rare paths that the schedules have reached.
type coverage struct{ truncations, rejections, membershipChanges, transfers, fullWindows, applied uint64 }

func newSchedule(t require.TestingT, seed uint64, coverage *coverage) *schedule {
	s := &schedule{t: t, random: rand.New(rand.NewPCG(seed, 0)), history: map[uint64]uint64{}, coverage: coverage}
	s.faultPercent = 5 << s.random.IntN(5)
	voters := []uint64{1, 2, 3, 4, 5}[:1+s.random.IntN(replicaCount)]
	for id := range uint64(replicaCount) {
		w := &twin{t: t, disk: testDisk{entries: []wal.Entry{{}}, firstRetained: 1}, config: Config{
			ID: id + 1, Applied: &wire.LogPosition{Voters: voters}, AnnouncesCommits: seed%2 == 0, Limits: &testLimits, Logger: testLogger,
		}}
		w.restart()
		s.twins = append(s.twins, w)
	}
	return s
}

func (s *schedule) runEvent() {
	w := s.twins[s.random.IntN(replicaCount)]
	isIdle := len(s.network) < 10
	switch choice := s.random.IntN(100); {
	case choice < 40:
		s.deliverMessage()
	case choice < 78 && len(w.writes) > 0:
		w.completeWrite()
	case choice < 86:
		s.applyEntries(w)
	case choice < 91 && (isIdle || choice == 90):
		data := binary.BigEndian.AppendUint64(make([]byte, proposalBytes-8), s.random.Uint64())
		require.Equal(s.t, w.library.Propose(data) == nil, w.node.Propose(data))
	case choice < 94 && w.node.isLeader():
		w.library.Tick()
		w.node.Tick()
	case choice >= 94 && s.random.IntN(100) < s.faultPercent:
		s.injectFault(w)
	}
	w.compareOutput(false)
	for _, w := range s.twins {
		s.network, w.sent = append(s.network, w.sent...), nil
		if slices.ContainsFunc(w.node.followers, func(follower Follower) bool { return follower.Inflights.Full() }) {
			s.coverage.fullWindows++
		}
	}
}

func (s *schedule) deliverMessage() {
	const maxQueuedCount = 40
	if s.network = s.network[max(len(s.network)-maxQueuedCount, 0):]; len(s.network) == 0 {
		return
	}
	index := 0
	if s.random.IntN(100) < s.faultPercent {
		index = s.random.IntN(len(s.network))
	}
	message, fate := s.network[index], s.random.IntN(1000)
	if isRepeated := fate < s.faultPercent; !isRepeated {
		s.network = slices.Delete(s.network, index, index+1)
	}
	if isLost := fate >= 1000-s.faultPercent || message.From == s.isolated || message.To == s.isolated; isLost {
		return
	}
	w := s.twins[message.To-1]
	truncationCount := w.node.log.truncationCount
	w.step(message)
	s.coverage.truncations += w.node.log.truncationCount - truncationCount
	if kind := raftpb.MessageType(message.Type); kind == raftpb.MsgTimeoutNow {
		s.coverage.transfers++
	} else if kind == raftpb.MsgAppResp && message.Reject {
		s.coverage.rejections++
	}
}

func (s *schedule) applyEntries(w *twin) {
	if len(w.applies) == 0 {
		return
	}
	for _, entry := range w.applyEntries() {
		if term, isKnown := s.history[entry.GetIndex()]; isKnown {
			require.Equal(s.t, term, entry.GetTerm(), "the term at index %d", entry.GetIndex())
		} else if s.history[entry.GetIndex()] = entry.GetTerm(); entry.GetType() == raftpb.EntryConfChange {
			s.coverage.membershipChanges++
		}
		s.coverage.applied++
	}
}

func (s *schedule) injectFault(w *twin) {
	other, status := 1+s.random.Uint64N(replicaCount), w.node.GetStatus()
	switch choice := s.random.IntN(22); {
	case choice >= 20:
		s.isolated = status.Lead * s.random.Uint64N(2)
	case choice == 0:
		w.restart()
	case choice == 1:
		w.node.AdoptTerm(status.Term + 2)
		_ = w.library.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(status.Term + 2)})
	case choice == 2:
		w.step(&wire.Raft{Type: uint32(raftpb.MsgTimeoutNow), To: w.config.ID, Term: status.Term + s.random.Uint64N(2)})
	case choice < 5:
		w.disk.firstCached = s.random.Uint64N(3) / 2 * s.random.Uint64N(w.config.Applied.Index+1)
	case choice == 5 && s.random.IntN(8) == 0:
		w.disk.firstRetained = max(w.disk.firstRetained, w.config.Applied.Index/2)
	case status.RaftState != raft.StateLeader:
		if choice < 12 || status.Lead == raft.None {
			_ = w.library.Campaign()
			w.node.Campaign()
		}
	case choice < 9 && other != w.config.ID:
		w.library.TransferLeader(other)
		w.node.TransferLeader(other)
	case choice < 12 && other != w.config.ID:
		w.library.ReportUnreachable(other)
		w.node.ReportUnreachable(other)
	default:
		s.proposeMembershipChange(w, other)
	}
}

func (s *schedule) proposeMembershipChange(w *twin, id uint64) {
	kind := []raftpb.ConfChangeType{raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeRemoveNode}[s.random.IntN(3)]
	// The library does not support the loss of the last voter, nor a demoted voter.
	if slices.Contains(w.node.voters, id) && (len(w.node.voters) == 1 || kind == raftpb.ConfChangeAddLearnerNode) {
		return
	}
	change := &raftpb.ConfChange{Type: &kind, NodeId: &id}
	encoded, err := proto.Marshal(change)
	require.NoError(s.t, err)
	require.Equal(s.t, w.library.ProposeConfChange(change) == nil, w.node.ProposeMembershipChange(encoded))
}

func TestNodeMatchesLibraryOnRandomSchedules(t *testing.T) {
	const seedCount, eventCount = 100, 4000
	var reached coverage
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSchedule(t, seed, &reached)
			for range eventCount {
				s.runEvent()
			}
		})
	}
	t.Logf("%+v", reached)
	require.GreaterOrEqual(t, min(reached.truncations, reached.rejections, reached.membershipChanges, reached.transfers, reached.fullWindows, reached.applied), uint64(20))
}

// startFollower returns replica 1 of three, with two uncommitted entries of term 1.
func startFollower(t *testing.T) *twin {
	w := &twin{t: t, config: Config{ID: 1, Applied: &wire.LogPosition{Voters: []uint64{1, 2, 3}}, Limits: &testLimits, Logger: testLogger}}
	w.disk = testDisk{state: wal.HardState{Term: 1}, entries: []wal.Entry{{}, {Index: 1, Term: 1}, {Index: 2, Term: 1}}, firstRetained: 1}
	w.restart()
	return w
}

func TestWriteOfReplacedEntryDoesNotMakeItsReplacementDurable(t *testing.T) {
	w := startFollower(t)
	w.step(&wire.Raft{Type: uint32(raftpb.MsgApp), From: 2, To: 1, Term: 2, Index: 2, LogTerm: 1, Entries: []*wire.RaftEntry{{Term: 2}}})
	w.step(&wire.Raft{Type: uint32(raftpb.MsgApp), From: 3, To: 1, Term: 3, Index: 2, LogTerm: 1, Commit: 3, Entries: []*wire.RaftEntry{{Term: 3}}})
	w.completeWrite()
	require.EqualValues(t, 2, w.node.TakeCommitted())
	w.completeWrite()
	require.EqualValues(t, 3, w.node.TakeCommitted())
}

func TestFollowerCommitsOnlyEntriesThatTheLeaderHasCompared(t *testing.T) {
	w := startFollower(t)
	w.step(&wire.Raft{Type: uint32(raftpb.MsgApp), From: 2, To: 1, Term: 2, Commit: 2, Entries: []*wire.RaftEntry{{Term: 1}}})
	require.EqualValues(t, 1, w.node.TakeCommitted())
}
