package wal_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const modelGroupCount = 3

var modelKeys = []string{"", "a", "b"}

// modelGroup keeps every entry since the last Reset. entries[0] is the Reset's
// index and term.
type modelGroup struct {
	exists        bool
	replicaID     uint64
	hardState     wal.HardState
	entries       []wal.Entry
	releasedIndex uint64
}

func (g modelGroup) getLastIndex() uint64 { return g.entries[len(g.entries)-1].Index }

// model is the specification of a log. It shares no code with the implementations,
// and its values are immutable, so a copy is a snapshot.
type model struct {
	position uint64
	groups   [modelGroupCount]modelGroup
	metadata [3][]byte
}

// drawBatch returns a valid batch and applies it to m.
func (m *model) drawBatch(t *rapid.T) wal.Batch {
	var batch wal.Batch
	for range rapid.IntRange(1, 3).Draw(t, "updateCount") {
		group := rapid.IntRange(0, modelGroupCount-1).Draw(t, "group")
		batch.Updates = append(batch.Updates, m.groups[group].drawUpdate(t, kv.ShardID(group)))
	}
	if key := rapid.IntRange(-3, len(modelKeys)-1).Draw(t, "key"); key >= 0 {
		m.metadata[key] = rapid.SampledFrom([][]byte{nil, {}, {1}, {2, 3}}).Draw(t, "value")
		batch.Metadata = []wal.Metadata{{Key: modelKeys[key], Value: m.metadata[key]}}
	}
	m.position++
	return batch
}

func (g *modelGroup) drawUpdate(t *rapid.T, group kv.ShardID) wal.Update {
	update := wal.Update{Group: group}
	// The special cases are in the middle of the range, because rapid favors its ends.
	kind := rapid.IntRange(0, 30).Draw(t, "kind")
	if update.Delete = kind == 14 || kind == 15; update.Delete {
		*g = modelGroup{}
	}
	if kind == 14 {
		return update
	}
	if !g.exists || kind == 16 || kind == 17 {
		update.Reset = &wal.Reset{
			ReplicaID: rapid.Uint64Range(1, 2).Draw(t, "replicaID"),
			Index:     rapid.Uint64Range(0, 30).Draw(t, "resetIndex"),
			Term:      rapid.Uint64Range(0, 3).Draw(t, "resetTerm"),
		}
		if g.replicaID != update.Reset.ReplicaID {
			g.hardState = wal.HardState{}
		}
		g.exists, g.replicaID, g.releasedIndex = true, update.Reset.ReplicaID, update.Reset.Index
		g.entries = []wal.Entry{{Index: update.Reset.Index, Term: update.Reset.Term}}
	}
	first := g.getLastIndex() + 1
	if kind >= 25 {
		first = rapid.Uint64Range(g.releasedIndex+1, first).Draw(t, "firstIndex")
	}
	for i := range rapid.Uint64Range(0, 4).Draw(t, "entryCount") {
		size := rapid.SampledFrom([]int{30, 0, 493, 700, 3990, 9000, 70_000}).Draw(t, "size")
		entry := makeEntry(first+i, size, rapid.Byte().Draw(t, "seed"))
		entry.Term = rapid.Uint64Range(127, 129).Draw(t, "term")
		update.Entries = append(update.Entries, entry)
	}
	if len(update.Entries) > 0 {
		g.entries = slices.Concat(g.entries[:first-g.entries[0].Index], update.Entries)
	}
	if rapid.Bool().Draw(t, "hasHardState") {
		g.hardState = wal.HardState{Term: rapid.Uint64().Draw(t, "hardTerm"), Vote: 2, Commit: first}
		update.HardState = new(g.hardState)
	}
	return update
}

func (m *model) drawRelease(t *rapid.T, log wal.Log) {
	for group := range m.groups {
		if g := &m.groups[group]; g.exists {
			g.releasedIndex = g.getLastIndex() - rapid.Uint64Range(0, g.getLastIndex()-g.releasedIndex).Draw(t, "keptCount")
			log.Release(kv.ShardID(group), g.releasedIndex)
		}
	}
}

// checkLog compares log, which may be compacting concurrently, with m.
func (m *model) checkLog(t *rapid.T, log wal.Log) {
	if position := log.GetStats().Position; position != m.position {
		t.Fatalf("position is %d, expected %d", position, m.position)
	}
	for i, key := range modelKeys {
		if value := log.GetMetadata(key); !reflect.DeepEqual(value, m.metadata[i]) {
			t.Fatalf("metadata %q is %#v, expected %#v", key, value, m.metadata[i])
		}
	}
	states := log.GetGroups()
	for group, g := range m.groups {
		if exists := len(states) > 0 && states[0].Group == kv.ShardID(group); exists != g.exists {
			t.Fatalf("group %d exists: %t, expected %t", group, exists, g.exists)
		}
		if g.exists {
			g.checkState(t, states[0])
			g.checkRead(t, log, states[0], states[0].FirstIndex, math.MaxUint64, math.MaxInt)
			first := rapid.Uint64Range(states[0].FirstIndex, g.getLastIndex()+1).Draw(t, "readFirst")
			last := first + rapid.Uint64Range(0, 9).Draw(t, "readCount")
			g.checkRead(t, log, states[0], first, last, rapid.IntRange(0, 20_000).Draw(t, "maxBytes"))
			states = states[1:]
		}
	}
}

func (g modelGroup) checkState(t *rapid.T, state wal.GroupState) {
	if state.FirstIndex <= g.entries[0].Index || state.FirstIndex > g.releasedIndex+1 {
		t.Fatalf("first index is %d, expected %d to %d", state.FirstIndex, g.entries[0].Index+1, g.releasedIndex+1)
	}
	expected := wal.GroupState{
		Group: state.Group, ReplicaID: g.replicaID, HardState: g.hardState,
		FirstIndex: state.FirstIndex, LastIndex: g.getLastIndex(),
	}
	for i, entry := range g.entries[state.FirstIndex-1-g.entries[0].Index:] {
		if i == 0 || expected.Terms[len(expected.Terms)-1].Term != entry.Term {
			expected.Terms = append(expected.Terms, wal.TermStart{Index: entry.Index, Term: entry.Term})
		}
	}
	if !reflect.DeepEqual(state, expected) {
		t.Fatalf("state is %+v, expected %+v", state, expected)
	}
}

func (g modelGroup) checkRead(t *rapid.T, log wal.Log, state wal.GroupState, first, last uint64, maxBytes int) {
	entries, err := log.ReadEntries(state.Group, first, last, maxBytes)
	if first > g.getLastIndex() && errors.Is(err, wal.ErrUnavailable) {
		return
	}
	if current, _ := log.GetGroup(state.Group); first < current.FirstIndex && errors.Is(err, wal.ErrCompacted) {
		return
	}
	var expected []wal.Entry
	for _, entry := range g.entries[first-g.entries[0].Index:] {
		if maxBytes -= len(entry.Data); entry.Index > last || (maxBytes < 0 && len(expected) > 0) {
			break
		}
		expected = append(expected, entry)
	}
	if err != nil || !reflect.DeepEqual(entries, expected) {
		t.Fatalf("read of group %d from %d returned %d entries and error %v, which differ from the expected %d",
			state.Group, first, len(entries), err, len(expected))
	}
}

// restartFrom returns the state in history that a restarted log holds.
func restartFrom(t *rapid.T, log wal.Log, history []model, minPosition uint64) model {
	position := log.GetStats().Position
	if position < minPosition || position > history[len(history)-1].position {
		t.Fatalf("position is %d, expected %d to %d", position, minPosition, history[len(history)-1].position)
	}
	state := history[position-history[0].position]
	state.checkLog(t, log)
	for _, group := range log.GetGroups() {
		state.groups[group.Group].releasedIndex = group.FirstIndex - 1
	}
	return state
}

// crashPoint clones a file system just before a chosen write operation.
type crashPoint struct {
	mutex                sync.Mutex
	fs                   *vfs.MemFS
	config               vfs.CrashCloneCfg
	remainingCount       int
	acknowledgedPosition uint64
	clone                *vfs.MemFS
}

func (c *crashPoint) countOperation(op errorfs.Op) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		if c.remainingCount--; c.remainingCount == 0 && c.clone == nil {
			c.clone = c.fs.CrashClone(c.config)
		}
	}
	return nil
}

func (c *crashPoint) acknowledge(position uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clone == nil {
		c.acknowledgedPosition = position
	}
}

func (c *crashPoint) crashNow() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clone == nil {
		c.clone = c.fs.CrashClone(c.config)
	}
}

// TestFileLogMatchesModelAcrossCrashes cuts the power at a random file operation,
// which may be part of recovery, rotation, recycling or deletion.
func TestFileLogMatchesModelAcrossCrashes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		options := wal.Options{
			SegmentBytes:   rapid.SampledFrom([]uint64{32 << 10, 4 << 10, 256 << 10}).Draw(t, "segmentBytes"),
			RetentionBytes: rapid.SampledFrom([]uint64{1, 128 << 10}).Draw(t, "retentionBytes"),
		}
		fs, history, minPosition := vfs.NewCrashableMem(), []model{{}}, uint64(0)
		for range 6 {
			crash := &crashPoint{
				fs: fs, acknowledgedPosition: minPosition, remainingCount: rapid.IntRange(1, 200).Draw(t, "operationCount"),
				config: vfs.CrashCloneCfg{
					UnsyncedDataPercent: rapid.SampledFrom([]int{50, 0, 90, 100}).Draw(t, "survivingPercent"),
					RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "crashSeed"), 0)),
				},
			}
			log, err := wal.Open(errorfs.Wrap(fs, errorfs.InjectorFunc(crash.countOperation)), "node/wal", options)
			if err != nil {
				t.Fatal(err)
			}
			history = []model{restartFrom(t, log, history, minPosition)}
			history = runRandomOperations(t, log, history, crash.acknowledge)
			crash.crashNow()
			if err := log.Close(); err != nil {
				t.Fatal(err)
			}
			fs, minPosition = crash.clone, history[0].position
			minPosition = max(minPosition, crash.acknowledgedPosition)
		}
	})
}

func runRandomOperations(t *rapid.T, log wal.Log, history []model, acknowledge func(uint64)) []model {
	for range rapid.IntRange(0, 30).Draw(t, "stepCount") {
		state := history[len(history)-1]
		batch := state.drawBatch(t)
		log.Append(batch, func() { acknowledge(state.position) })
		history = append(history, state)
		if rapid.Bool().Draw(t, "wait") {
			appendAndWait(t, log, wal.Batch{})
			history[len(history)-1].checkLog(t, log)
		}
		if rapid.Bool().Draw(t, "release") {
			history[len(history)-1].drawRelease(t, log)
			propagateReleases(history)
		}
	}
	return history
}

// propagateReleases applies the last state's releases to the same entries in the
// earlier states, because a deletion can outlast batches that a crash drops.
func propagateReleases(history []model) {
	for i := len(history) - 2; i >= 0; i-- {
		for group, later := range history[i+1].groups {
			earlier := &history[i].groups[group]
			for j, entry := range earlier.entries {
				if j >= len(later.entries) || entry.Index > later.releasedIndex || !reflect.DeepEqual(entry, later.entries[j]) {
					break
				}
				earlier.releasedIndex = max(earlier.releasedIndex, entry.Index)
			}
		}
	}
}

func TestMemoryLogMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		log, history := memlog.New(), []model{{}}
		var acknowledgedPosition uint64
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				state := history[len(history)-1]
				log.Append(state.drawBatch(t), func() { acknowledgedPosition++ })
				history = append(history, state)
			},
			"sync": func(t *rapid.T) {
				count := rapid.IntRange(0, log.PendingCount()).Draw(t, "count")
				log.SyncFirst(count)
				history = history[count:]
			},
			"compact": func(t *rapid.T) {
				history[len(history)-1].drawRelease(t, log)
				propagateReleases(history)
				log.Compact()
			},
			"crash": func(t *rapid.T) {
				log = log.Crash()
				history = []model{restartFrom(t, log, history[:1], acknowledgedPosition)}
			},
			"": func(t *rapid.T) {
				history[0].checkLog(t, log)
				if acknowledgedPosition != history[0].position {
					t.Fatalf("%d callbacks ran, expected %d", acknowledgedPosition, history[0].position)
				}
			},
		})
	})
}
