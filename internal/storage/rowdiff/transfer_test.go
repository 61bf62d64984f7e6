package rowdiff

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

const sourceNode, targetNode kv.NodeID = 1, 2

// testTransfer is an actor that holds both ends of one transfer and the network between them.
type testTransfer struct {
	env                      *actortest.Env
	sourceStore, targetStore *storage.Store
	source                   *Source
	fetcher                  *Fetcher
	importer                 *storage.Import

	// countCopies returns how often the next message is delivered: 0, 1 or 2 times.
	countCopies func() int
	// duplicates arrive one tick after their originals.
	duplicates    []wire.Message
	isDeclined    bool
	responseCount int
	results       []error
}

// openStore returns a store whose base has rowCount incompressible rows.
func openStore(t *testing.T, rowCount, valueBytes int) *storage.Store {
	base, err := membase.NewEngine().OpenBase(0)
	require.NoError(t, err)
	store, _, err := storage.Open(base, storage.Options{})
	require.NoError(t, err)
	if rowCount == 0 {
		return store
	}
	commit := kv.Commit{Timestamp: 1}
	random := rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value) // Documented to never fail.
		commit.Mutations = commit.Mutations.Append(kv.Mutation{Kind: kv.Put, Key: fmt.Appendf(nil, "row/%05d", index), Payload: value})
	}
	store.Apply(commit)
	checkpoint := store.BeginCheckpoint(commit.Timestamp, nil)
	require.NoError(t, checkpoint.Run())
	store.FinishCheckpoint(checkpoint)
	return store
}

func scanRows(t *testing.T, store *storage.Store) []kv.Row {
	scan, _ := store.NewScan(kv.Range{}, kv.MaxTimestamp, 0, nil)
	rows, _, err := scan.Run()
	require.NoError(t, err)
	return rows
}

func startTransfer(t *testing.T) *testTransfer { return startTransferOfValues(t, 100) }

func startTransferOfValues(t *testing.T, valueBytes int) *testTransfer {
	x := &testTransfer{env: actortest.NewEnv(1), sourceStore: openStore(t, 5000/valueBytes, valueBytes), targetStore: openStore(t, 0, 0)}
	x.countCopies = func() int { return 1 }
	x.source, x.importer = NewSource(x.env, x.env.Go, &wire.Scratch{Version: version.Latest}), x.targetStore.NewImport(0)
	x.importer.ResponseBytes = 1000
	x.fetcher = StartFetcher(x.env, x.env.Go, Transfer{
		Source: sourceNode, Request: &wire.DiffRequest{}, Import: x.importer, Pacer: new(Pacers).GetCrossSite(),
		OnResponse: func(*wire.DiffResponse) { x.responseCount++ },
		OnDone:     func(err error) { x.results = append(x.results, err) },
	})
	return x
}

func (x *testTransfer) makeOffer() (Offer, bool) {
	if x.isDeclined {
		return Offer{}, false
	}
	return Offer{Snapshot: x.sourceStore.Freeze(), OnProgress: func() {}}, true
}

func (x *testTransfer) Receive(_ kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.DiffRequest:
		x.source.Serve(targetNode, message, x.makeOffer)
	case *wire.DiffResponse:
		x.fetcher.Receive(message)
	}
}

func (x *testTransfer) Tick() {
	arrivals := x.duplicates
	x.duplicates = nil
	for _, sent := range actortest.Take[wire.Message](x.env) {
		copyCount := x.countCopies()
		if copyCount > 0 {
			arrivals = append(arrivals, sent.Message)
		}
		if copyCount > 1 {
			x.duplicates = append(x.duplicates, sent.Message)
		}
	}
	for _, message := range arrivals {
		x.Receive(0, message)
	}
	x.source.Tick()
	x.fetcher.Tick()
}

func (*testTransfer) Flush() {}

// requireResult advances the clock by duration, and checks that the transfer has ended once and released its snapshot.
func (x *testTransfer) requireResult(t *testing.T, duration time.Duration, expected error) {
	t.Helper()
	x.env.Advance(x, duration)
	if !slices.EqualFunc(x.results, []error{expected}, errors.Is) {
		t.Fatalf("OnDone was called with %v, expected once with %v", x.results, expected)
	}
	if count := len(x.source.exports); count != 0 {
		t.Fatalf("the source holds %d snapshots, expected none", count)
	}
}

func TestTransferSurvivesLostAndDuplicateMessages(t *testing.T) {
	// The larger values need fragments.
	for _, valueBytes := range []int{100, 2500} {
		testLostAndDuplicateMessages(t, valueBytes)
	}
}

func testLostAndDuplicateMessages(t *testing.T, valueBytes int) {
	for _, copyCounts := range [][]int{{1}, {2}, {0, 1, 1}, {1, 0, 2, 2, 1}} {
		t.Run(fmt.Sprint(copyCounts, valueBytes), func(t *testing.T) {
			x, messageCount := startTransferOfValues(t, valueBytes), 0
			x.countCopies = func() int {
				messageCount++
				return copyCounts[messageCount%len(copyCounts)]
			}
			x.requireResult(t, time.Minute, nil)
			if x.responseCount < 5 {
				t.Errorf("the transfer had %d parts, expected at least 5 for over 5 times ResponseBytes", x.responseCount)
			}
			require.NoError(t, x.importer.Install(nil))
			x.targetStore.FinishImport(x.importer)
			if rows, expected := scanRows(t, x.targetStore), scanRows(t, x.sourceStore); !reflect.DeepEqual(rows, expected) {
				t.Errorf("the target has the rows %v, expected %v", rows, expected)
			}
		})
	}
}

func TestFinishedTransferReleasesSnapshotAtOnce(t *testing.T) {
	startTransfer(t).requireResult(t, timing.DiffRetransmitTimeout, nil)
}

func TestStalledTransferEndsOnBothSides(t *testing.T) {
	x := startTransfer(t)
	x.countCopies = func() int { return max(0, 1-x.responseCount) }
	x.env.Advance(x, timing.DiffStallTimeout/2)
	if len(x.results) != 0 || len(x.source.exports) != 1 {
		t.Fatalf("before timing.DiffStallTimeout: results %v and %d snapshots, expected no result and 1 snapshot", x.results, len(x.source.exports))
	}
	x.requireResult(t, timing.DiffStallTimeout, ErrStalled)
}

func TestDeclinedTransferFailsAtOnce(t *testing.T) {
	x := startTransfer(t)
	x.isDeclined = true
	x.requireResult(t, timing.DiffRetransmitTimeout, ErrDeclined)
}

func TestSourceBoundsItsSnapshots(t *testing.T) {
	x := startTransfer(t)
	for id := range uint64(maxExportCount + 1) {
		x.Receive(targetNode, &wire.DiffRequest{TransferId: id, Sequence: 1})
	}
	refusals := actortest.Take[*wire.DiffResponse](x.env)
	if len(refusals) != 1 || refusals[0].Message.TransferId != maxExportCount || len(refusals[0].Message.Body) != 0 {
		t.Errorf("the immediate responses are %v, expected only an empty one for transfer %d", refusals, maxExportCount)
	}
}
