package witness

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

type memoryDisk struct {
	data []byte
	err  error
}

func (d *memoryDisk) Write(data []byte) error {
	if d.err == nil {
		d.data = data
	}
	return d.err
}

func startWitness(t *testing.T, seed uint64, disk *memoryDisk) (*Witness, *actortest.Env) {
	env := actortest.NewEnv(seed)
	w, err := New(env, disk, disk.data, Config{})
	require.NoError(t, err)
	return w, env
}

var recordRequest = &wire.ArbiterRequest{Vote: &wire.ArbiterVote{Record: &wire.ArbiterRecord{Term: 1}}}

func TestRecordIsDurableBeforeItsAnswer(t *testing.T) {
	disk := &memoryDisk{}
	w, env := startWitness(t, 1, disk)
	env.HoldsJobs = true
	env.Deliver(w, 1, recordRequest)
	env.Deliver(w, 2, &wire.ArbiterRequest{})
	require.Empty(t, env.Sent)
	env.HoldsJobs = false
	env.Flush(w)
	require.Len(t, actortest.Take[*wire.ArbiterReply](env), 2)

	restarted, _ := startWitness(t, 2, disk)
	require.EqualValues(t, 1, restarted.state.Record.GetTerm())
}

func TestReplyWaitsForItsOwnChangeOnly(t *testing.T) {
	w, env := startWitness(t, 1, &memoryDisk{})
	env.Flush(w)
	first, second := w.store.newSection(), w.store.newSection()
	env.HoldsJobs = true
	first.markChanged()
	first.sendWhenSynced(1, &wire.WitnessReport{})
	env.Flush(w)
	second.sendWhenSynced(2, &wire.WitnessReport{})
	require.Len(t, actortest.Take[*wire.WitnessReport](env), 1, "the unchanged section does not wait")

	// The write in flight lacks this change.
	second.markChanged()
	second.sendWhenSynced(3, &wire.WitnessReport{})
	env.HoldsJobs = false
	env.Flush(idleActor{w})
	released := actortest.Take[*wire.WitnessReport](env)
	require.Len(t, released, 1)
	require.EqualValues(t, 1, released[0].To)
	env.Flush(w)
	require.Len(t, env.Sent, 1)
}

// idleActor starts no write.
type idleActor struct{ *Witness }

func (idleActor) Flush() {}

func TestStalledDiskBoundsRepliesAndSilencesProbes(t *testing.T) {
	w, env := startWitness(t, 1, &memoryDisk{})
	env.Flush(w)
	env.HoldsJobs = true
	changed := w.store.newSection()
	changed.markChanged()
	for range 2 * maxHeldReplyCount {
		changed.sendWhenSynced(1, &wire.WitnessReport{})
	}
	require.Len(t, w.store.heldReplies, maxHeldReplyCount)
	env.Advance(w, timing.WitnessSilenceTimeout+timing.TickInterval)
	env.Deliver(w, 1, &wire.WitnessProbe{})
	require.Empty(t, env.Sent)
}

func TestFailedWriteIsRepeatedAndStopsNoVote(t *testing.T) {
	disk := &memoryDisk{err: syscall.ENOSPC}
	w, env := startWitness(t, 1, disk)
	env.Deliver(w, 1, &wire.ObserverRequest{Step: wire.ObserverRequest_REGISTER, Stamp: &wire.DiskStamp{StartCount: 1, LogPosition: 1}})
	env.Deliver(w, 1, recordRequest)
	require.Len(t, actortest.Take[*wire.ArbiterReply](env), 1)

	env.Advance(w, timing.WitnessSilenceTimeout+timing.TickInterval)
	env.Deliver(w, 1, &wire.WitnessProbe{})
	require.Empty(t, env.Sent, "neither a probe nor an observer's request is answered")
	require.False(t, w.IsSynced())

	disk.err = nil
	env.Advance(w, writeRetryInterval+timing.TickInterval)
	require.Len(t, actortest.Take[*wire.ObserverReply](env), 1)
	require.Zero(t, w.GetStats().WriteStall)
	restarted, _ := startWitness(t, 2, disk)
	require.EqualValues(t, 1, restarted.state.Record.GetTerm())
}

func TestSealOfNamedSessionOutlastsUnenrolledProcesses(t *testing.T) {
	disk, request := &memoryDisk{}, &wire.ArbiterRequest{}
	for seed := range uint64(2 * maxUnenrolledSealCount) {
		w, env := startWitness(t, seed, disk)
		env.Deliver(w, 1, request)
		reply := actortest.Take[*wire.ArbiterReply](env)[0].Message
		require.Equal(t, request.Vote.GetRecord().GetWitnessSession(), reply.SealedSession)
		if seed == 0 {
			request.Vote = &wire.ArbiterVote{Record: &wire.ArbiterRecord{Term: 1, WitnessSession: reply.Session}}
		}
		w.Seal()
		env.Flush(w)
		require.LessOrEqual(t, len(w.state.UnenrolledSealedSessions), maxUnenrolledSealCount)
	}
}
