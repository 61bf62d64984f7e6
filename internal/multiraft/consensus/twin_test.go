package consensus

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// The library counts an entry's header toward the size of a message. With these sizes, two proposals fit either way.
const proposalBytes = 1000

var (
	testLimits = Limits{MessageBytes: 2*proposalBytes + proposalBytes/2, InflightCount: 4, InflightBytes: 5 * proposalBytes, TransferTicks: 4}
	testLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
)

// testDisk is the Storage of a Node. The entry at index i is entries[i], and the one at zero is a placeholder.
type testDisk struct {
	state   wal.HardState
	entries []wal.Entry
	// The entries below firstRetained are compacted, and those below firstCached only on disk.
	firstRetained, firstCached uint64
}

func (d *testDisk) LastIndex() uint64 { return uint64(len(d.entries) - 1) }

func (d *testDisk) Term(index uint64) (uint64, error) {
	if index+1 < d.firstRetained {
		return 0, raft.ErrCompacted
	} else if index > d.LastIndex() {
		return 0, raft.ErrUnavailable
	}
	return d.entries[index].Term, nil
}

func (d *testDisk) ListEntries(first uint64) []wal.Entry {
	if first < d.firstCached {
		return nil
	}
	return d.entries[first:]
}

// libraryDisk presents a testDisk as a raft.Storage.
type libraryDisk struct {
	*testDisk
	membership *wire.LogPosition
}

func (d libraryDisk) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(d.state.Term), Vote: new(d.state.Vote), Commit: new(d.state.Commit)},
		&raftpb.ConfState{Voters: d.membership.Voters, Learners: d.membership.Learners, AutoLeave: new(false)}, nil
}

func (d libraryDisk) Entries(low, high, maxBytes uint64) (entries []*raftpb.Entry, _ error) {
	run := d.ListEntries(low)
	if run == nil {
		return nil, raft.ErrCompacted
	}
	var byteCount uint64
	for _, entry := range run[:high-low] {
		if byteCount += uint64(len(entry.Data)); byteCount > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, &raftpb.Entry{Index: new(entry.Index), Term: new(entry.Term), Type: new(raftpb.EntryType(entry.Type)), Data: entry.Data})
	}
	return entries, nil
}

func (d libraryDisk) LastIndex() (uint64, error)  { return d.testDisk.LastIndex(), nil }
func (d libraryDisk) FirstIndex() (uint64, error) { return d.firstRetained, nil }
func (libraryDisk) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// twin runs one replica as a Node and as a raft.RawNode on the same disk, and requires that their outputs are equal.
type twin struct {
	t       require.TestingT
	config  Config
	disk    testDisk
	node    Node
	library *raft.RawNode
	// sent collects the messages for the network.
	sent    []*wire.Raft
	writes  []twinWrite
	applies []*raftpb.Message
	// libraryState is the last state that the library has asked to write.
	libraryState wal.HardState
}

type twinWrite struct {
	Write
	// libraryResponses are those to the library itself that the Node has no counterpart of.
	libraryResponses []*raftpb.Message
}

// restart drops everything that is not durable.
func (w *twin) restart() {
	w.disk.state.Commit = max(w.disk.state.Commit, w.config.Applied.Index)
	w.config.State, w.libraryState, w.writes, w.applies = w.disk.state, w.disk.state, nil, nil
	w.node = New(w.config, &w.disk)
	var err error
	w.library, err = raft.NewRawNode(&raft.Config{
		ID: w.config.ID, HeartbeatTick: 1, ElectionTick: testLimits.TransferTicks, Storage: libraryDisk{&w.disk, w.config.Applied}, Applied: w.config.Applied.Index,
		AsyncStorageWrites: true, MaxSizePerMsg: uint64(testLimits.MessageBytes), MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: testLimits.InflightCount,
		MaxInflightBytes: testLimits.InflightBytes, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true, Logger: testLogger,
	})
	require.NoError(w.t, err)
	w.compareOutput(false)
}

func (w *twin) step(message *wire.Raft) {
	decoded := &raftpb.Message{
		Type: new(raftpb.MessageType(message.Type)), From: new(message.From), To: new(message.To), Term: new(message.Term), LogTerm: new(message.LogTerm),
		Index: new(message.Index), Commit: new(message.Commit), Reject: new(message.Reject), RejectHint: new(message.RejectHint), Context: message.Context,
	}
	for offset, entry := range message.Entries {
		decoded.Entries = append(decoded.Entries, &raftpb.Entry{
			Index: new(message.Index + 1 + uint64(offset)), Term: new(entry.Term), Type: new(raftpb.EntryType(entry.Type)), Data: entry.Data,
		})
	}
	_ = w.library.Step(decoded)
	w.node.Step(message)
	w.compareOutput(message.Reject || decoded.GetType() == raftpb.MsgHeartbeatResp)
}

func (w *twin) completeWrite() {
	write := w.writes[0]
	w.writes, w.disk.state = w.writes[1:], write.State
	if len(write.Entries) > 0 {
		w.disk.entries = append(slices.Clip(w.disk.entries[:write.Entries[0].Index]), write.Entries...)
	}
	for _, response := range write.libraryResponses {
		_ = w.library.Step(response)
	}
	w.node.RecordDurable(write.Receipt)
	w.compareOutput(false)
	for _, response := range write.Responses {
		if response.To == w.config.ID {
			w.step(response)
		} else {
			w.sent = append(w.sent, response)
		}
	}
}

// applyEntries applies the oldest run of entries that the library has released, and returns them.
func (w *twin) applyEntries() []*raftpb.Entry {
	request, applied := w.applies[0], w.config.Applied
	w.applies = w.applies[1:]
	for _, entry := range request.Entries {
		if applied.Index = entry.GetIndex(); entry.GetType() == raftpb.EntryConfChange {
			change := &raftpb.ConfChange{}
			require.NoError(w.t, proto.Unmarshal(entry.Data, change))
			expected := w.library.ApplyConfChange(change)
			applied.Voters, applied.Learners = w.node.ApplyMembershipChange(change)
			require.Equal(w.t, fmt.Sprint(expected.Voters, expected.Learners), fmt.Sprint(applied.Voters, applied.Learners))
		}
	}
	require.NoError(w.t, w.library.Step(request.Responses[0]))
	w.node.RecordApplied(applied.Index)
	w.compareOutput(false)
	return request.Entries
}

func (w *twin) encodeMessage(message *raftpb.Message) *wire.Raft {
	encoded := &wire.Raft{
		Type: uint32(message.GetType()), From: message.GetFrom(), To: message.GetTo(), Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	for _, entry := range message.Entries {
		encoded.Entries = append(encoded.Entries, &wire.RaftEntry{Term: entry.GetTerm(), Type: uint32(entry.GetType()), Data: entry.Data})
	}
	return encoded
}

// takeLibraryOutput returns what a Node must produce. isProbeExpected means that an empty append is no notice of a commit.
func (w *twin) takeLibraryOutput(isProbeExpected bool) (messages []*wire.Raft, write twinWrite) {
	for _, message := range w.library.Ready().Messages {
		switch kind := message.GetType(); {
		case kind == raftpb.MsgStorageApply:
			w.applies = append(w.applies, message)
		case kind == raftpb.MsgStorageAppend:
			if message.Term != nil {
				w.libraryState = wal.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
			}
			for _, entry := range message.Entries {
				write.Entries = append(write.Entries, wal.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: uint8(entry.GetType()), Data: entry.Data})
			}
			for _, response := range message.Responses {
				if kind := response.GetType(); response.GetTo() == w.config.ID && (kind == raftpb.MsgAppResp || kind == raftpb.MsgStorageAppendResp) {
					write.libraryResponses = append(write.libraryResponses, response)
				} else {
					write.Responses = append(write.Responses, w.encodeMessage(response))
				}
			}
		case kind != raftpb.MsgApp || len(message.Entries) > 0 || isProbeExpected || w.config.AnnouncesCommits:
			messages = append(messages, w.encodeMessage(message))
		}
	}
	write.State = w.libraryState
	return messages, write
}

func (w *twin) compareOutput(isProbeExpected bool) {
	expectedMessages, expected := w.takeLibraryOutput(isProbeExpected)
	hadOutput, previousState, previousReleased := w.node.HasOutput(), w.node.takenState, w.node.log.released
	var messages []*wire.Raft
	w.node.TakeMessages(func(message *wire.Raft) { messages = append(messages, message) })
	write, released := w.node.TakeWrite(), w.node.TakeCommitted()
	write.Entries = slices.Clone(write.Entries)
	w.requireEqualMessages(expectedMessages, messages)
	w.requireEqualMessages(expected.Responses, write.Responses)
	require.Equal(w.t, expected.State, write.State)
	require.Equal(w.t, expected.Entries, write.Entries)
	hasWrite := len(write.Entries)+len(write.Responses) > 0 || write.State != previousState
	require.Equal(w.t, hasWrite || len(messages) > 0 || released > previousReleased, hadOutput)
	if w.sent = append(w.sent, messages...); hasWrite || len(expected.libraryResponses) > 0 {
		w.writes = append(w.writes, twinWrite{write, expected.libraryResponses})
	}
	w.compareReleased(released)
	w.compareStatus()
}

// compareReleased allows the Node to be ahead while writes are pending, because the library ignores those of an earlier term.
func (w *twin) compareReleased(released uint64) {
	expected := w.config.Applied.Index
	if len(w.applies) > 0 {
		entries := w.applies[len(w.applies)-1].Entries
		expected = entries[len(entries)-1].GetIndex()
	}
	require.True(w.t, released == expected || released > expected && len(w.writes) > 0, "released %d, expected %d", released, expected)
	for _, write := range w.writes {
		require.True(w.t, len(write.Entries) == 0 || write.Entries[0].Index > released, "released %d before its write", released)
	}
}

func (w *twin) compareStatus() {
	status := w.library.BasicStatus()
	require.Equal(w.t, Status{status.RaftState, status.GetTerm(), status.GetVote(), status.Lead, status.LeadTransferee}, w.node.GetStatus())
	var expected, actual []string
	describe := func(id uint64, progress tracker.Progress) string {
		return fmt.Sprint(id, progress.State, progress.Match, progress.Next, progress.IsLearner)
	}
	w.library.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != w.config.ID && status.RaftState == raft.StateLeader {
			expected = append(expected, describe(id, progress))
		}
	})
	for _, follower := range w.node.ListFollowers() {
		actual = append(actual, describe(follower.ID, follower.Progress))
	}
	require.Equal(w.t, expected, actual)
}

func (w *twin) requireEqualMessages(expected, actual []*wire.Raft) {
	isEqual := func(left, right *wire.Raft) bool { return slices.Equal(wire.Marshal(left), wire.Marshal(right)) }
	if !slices.EqualFunc(expected, actual, isEqual) {
		require.Failf(w.t, "the messages differ", "replica %d sent %v, expected %v", w.config.ID, actual, expected)
	}
}
