package shardstate_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

// randomLog applies random records to a primary. Its IDs repeat, so some votes are overridden.
type randomLog struct {
	t      *testing.T
	random *rand.Rand
	state  *shardstate.State
	// entries is indexed by log index.
	entries [][]byte
	clock   kv.Timestamp
}

func newRandomLog(t *testing.T, seed uint64) *randomLog {
	l := &randomLog{t: t, random: rand.New(rand.NewPCG(seed, 0)), state: openState(t, membase.NewEngine()), entries: make([][]byte, 2), clock: 100}
	l.appendEntry(addPrimaryMode)
	return l
}

func (l *randomLog) appendEntry(build func(*shardstate.EntryBuilder)) {
	l.entries = append(l.entries, buildEntry(build))
	if err := l.state.Apply(l.entries[len(l.entries)-1], nil); err != nil {
		l.t.Fatal(err)
	}
	if l.random.IntN(4) == 0 {
		l.state.UpdateLogIndex(0, uint64(len(l.entries)-1))
	}
}

func (l *randomLog) addRandomRecord(b *shardstate.EntryBuilder) {
	l.clock++
	vote := kv.Commit{Timestamp: l.clock, ID: kv.NewTxnID(1, 0, uint64(l.clock)/2+l.random.Uint64N(12))}
	prepares := slices.Collect(l.state.ListPrepares())
	switch choice := l.random.IntN(100); {
	case choice < 20:
		b.AddCommit(vote)
	case choice < 40:
		b.AddPrepare(vote, &locks.Claim{})
	case choice < 50:
		b.AddDecision(vote.ID, 0)
	case choice < 70 && len(prepares) > 0:
		b.AddDecision(prepares[l.random.IntN(len(prepares))].ID, l.clock)
	case choice < 98 || len(prepares) > 0:
		b.AddClose(l.clock, 0, int64(l.clock))
	default:
		version := l.state.Mode().Version + 1
		b.AddClose(l.clock, 0, int64(l.clock))
		b.AddMode(&wire.Mode{Version: version, Role: wire.Role_ROLE_PRIMARY, Timeline: version, ForkTimestamp: uint64(l.clock) - l.random.Uint64N(30)})
	}
}

func (l *randomLog) replayFrom(point *wire.SeekPoint) (commits []kv.Commit) {
	replay, position := l.state.NewReplay(point), kv.Timestamp(point.Timestamp)
	for _, entry := range l.entries[point.LogIndex+1:] {
		if err := replay.Apply(entry); err != nil {
			l.t.Fatal(err)
		}
		commits, position = slices.AppendSeq(commits, replay.GetState().ListCommits(position, replay.GetEnd())), replay.GetEnd()
		replay.Discard(position)
	}
	return commits
}

func TestReplayFromEverySeekPointHasTheReplicasCommits(t *testing.T) {
	for seed := range uint64(10) {
		l := newRandomLog(t, seed)
		for range 1500 {
			l.appendEntry(l.addRandomRecord)
		}
		// Half of the seeds have lost the start of the log.
		firstIndex := seed % 2 * 700
		points := l.state.ListSeekPoints(firstIndex)
		if len(points) < 32 || len(points) > 64 || points[0].LogIndex+1 < firstIndex || points[0].LogIndex > firstIndex+100 {
			t.Fatalf("seed %d: %d seek points from %v, expected 32 to 64 from about index %d", seed, len(points), points[0], firstIndex)
		}
		for _, point := range points {
			expected := slices.Collect(l.state.ListCommits(kv.Timestamp(point.Timestamp), l.state.ResolvedTimestamp()))
			if actual := l.replayFrom(point); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: the replay from %v has %d commits, which differ from the replica's %d", seed, point, len(actual), len(expected))
			}
		}
	}
}

// A feed dates its first commits by the close record before its start, which can precede the seek point.
func TestReplayFromEverySeekPointHasTheReplicasWallTimes(t *testing.T) {
	for seed := range uint64(10) {
		l := newRandomLog(t, seed)
		// A fork replaces the samples above it, so the log ends before the first one.
		for l.state.Mode().Version == 1 && len(l.entries) < 300 {
			points := l.state.ListSeekPoints(0)
			l.checkWallTimes(points[len(points)-1])
			l.appendEntry(l.addRandomRecord)
		}
	}
}

func (l *randomLog) checkWallTimes(point *wire.SeekPoint) {
	replay := l.state.NewReplay(point)
	for _, entry := range l.entries[point.LogIndex+1:] {
		require.NoError(l.t, replay.Apply(entry))
	}
	for after := kv.Timestamp(point.Timestamp); after <= l.clock; after++ {
		require.Equal(l.t, l.state.GetPreviousWallTime(after), replay.GetState().GetPreviousWallTime(after), "timestamp %d, from %v", after, point)
		require.Equal(l.t, maps.Collect(l.state.ListWallTimes(after)), maps.Collect(replay.GetState().ListWallTimes(after)), "timestamp %d, from %v", after, point)
	}
}
