package reconcile

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The forks of memorySite's timelines 2 and 3.
const firstFork, secondFork = 100, 200

const memoryShardCount = 4

// memorySite is a primary in memory that has been promoted by force twice.
type memorySite struct {
	t         *testing.T
	log       Log
	timelines []*wire.Timeline
	// abandonedTimelines belongs to the site whose batches are merged.
	abandonedTimelines []*wire.Timeline

	mutex   sync.Mutex
	rows    map[string]*pb.Value
	version uint64
	// snapshots has the rows just below each commit, by their timestamp.
	snapshots map[uint64]map[string]*pb.Value
	// beforeCommit, unless it is nil, runs once before the next commit.
	beforeCommit func()
	// commitError replaces the response to a successful commit.
	commitError error
	// timeline is that of the read points.
	timeline uint64
}

func newMemorySite(t *testing.T) *memorySite {
	s := &memorySite{t: t, rows: map[string]*pb.Value{}, version: 1000, timelines: []*wire.Timeline{
		{Id: 1},
		{Id: 2, ForkTimestamp: firstFork, Tombstones: wire.Timeline_RECORDING, HasRangeTombstones: true},
		{Id: 3, ForkTimestamp: secondFork, Tombstones: wire.Timeline_RECORDING, HasRangeTombstones: true},
	}}
	s.snapshots = map[uint64]map[string]*pb.Value{}
	s.log = Log{Call: s.serveRequest, ShardCount: memoryShardCount, GetTimelines: func(context.Context) ([]*wire.Timeline, error) { return s.timelines, nil }}
	return s
}

func newFailure(code pb.Error_Code, key []byte) error {
	result, _ := status.New(codes.Unknown, code.String()).WithDetails(&pb.Error{Code: code, Key: key})
	return result.Err()
}

func (s *memorySite) serveRequest(_ context.Context, request *pb.Request) (*pb.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case request.Get != nil:
		response, rows := &pb.GetResponse{ReadPoint: s.getReadPoint()}, s.rows
		if timestamp := request.Get.ReadPoint.GetTimestamp(); timestamp != 0 {
			rows = s.snapshots[timestamp]
		}
		for _, key := range request.Get.Keys {
			row := rows[string(key)]
			response.Values = append(response.Values, &pb.Value{Version: row.GetVersion(), Value: row.GetValue()})
		}
		return &pb.Response{Get: response}, nil
	case request.Scan != nil:
		return &pb.Response{Scan: s.scanRows(kv.Range{Start: request.Scan.Range.Start, End: request.Scan.Range.End})}, nil
	case request.Commit != nil:
		err := s.commit(request.Commit)
		return &pb.Response{Commit: &pb.CommitResponse{CommitTimestamp: s.version}}, err
	default:
		return &pb.Response{Begin: &pb.BeginResponse{ReadPoint: s.getReadPoint()}}, nil
	}
}

func (s *memorySite) getReadPoint() *pb.ReadPoint {
	return &pb.ReadPoint{Timeline: s.timeline, Timestamp: s.version}
}

// scanRows returns short pages, so that a few entries span several.
func (s *memorySite) scanRows(keys kv.Range) *pb.ScanResponse {
	const rowsPerPage = 3
	response := &pb.ScanResponse{ReadPoint: s.getReadPoint()}
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		if !keys.Contains([]byte(key)) {
			continue
		}
		if len(response.Rows) == rowsPerPage {
			response.NextKey = []byte(key)
			break
		}
		response.Rows = append(response.Rows, &pb.Row{Key: []byte(key), Value: s.rows[key].Value, Version: s.rows[key].Version})
	}
	return response
}

func (s *memorySite) commit(request *pb.CommitRequest) error {
	if hook := s.beforeCommit; hook != nil {
		s.beforeCommit = nil
		hook()
	}
	for _, keys := range request.ReadRanges {
		for key, row := range s.rows {
			if (kv.Range{Start: keys.Start, End: keys.End}).Contains([]byte(key)) && row.Version > request.ReadPoint.Timestamp {
				return newFailure(pb.Error_CONFLICT, []byte(key))
			}
		}
	}
	for _, condition := range request.Conditions {
		version := s.rows[string(condition.Key)].GetVersion()
		isSatisfied := version == condition.Version
		switch condition.Kind {
		case pb.Condition_PRESENT:
			isSatisfied = version != 0
		case pb.Condition_VALUE_EQUALS:
			isSatisfied = version != 0 && string(s.rows[string(condition.Key)].Value) == string(condition.Value)
		default:
		}
		if !isSatisfied {
			return newFailure(pb.Error_CONDITION_FAILED, condition.Key)
		}
	}
	s.snapshots[s.version] = maps.Clone(s.rows)
	s.version++
	for _, mutation := range request.Mutations {
		switch key := string(mutation.Key); mutation.Kind {
		case pb.Mutation_PUT:
			s.setRow(key, string(mutation.Value), s.version)
		case pb.Mutation_ADD:
			s.setRow(key, string(kv.FormatInteger(parseIntegerOrZero(s.rows[key].GetValue())+mutation.Amount)), s.version)
		default:
			delete(s.rows, key)
			s.setRow(string(kv.AppendTombstoneKey(nil, mutation.Key)), "", s.version)
		}
	}
	return s.commitError
}

func (s *memorySite) setRow(key, value string, version uint64) {
	s.rows[key] = &pb.Value{Value: []byte(value), Version: version}
}

// newWrite returns a commit with one statement of the form "put KEY VALUE", "add KEY AMOUNT" or "delete KEY".
func newWrite(timestamp kv.Timestamp, statement string) kv.Commit {
	words := strings.Fields(statement)
	mutation := kv.Mutation{Kind: kv.Delete, Key: []byte(words[1])}
	switch words[0] {
	case "put":
		mutation.Kind, mutation.Payload = kv.Put, []byte(words[2])
	case "add":
		mutation.Kind, mutation.Payload = kv.Add, kv.Operand{Amount: parseIntegerOrZero([]byte(words[2])), Minimum: -1 << 63, Maximum: 1<<63 - 1}.Append(nil)
	}
	return kv.Commit{Timestamp: timestamp, ID: kv.TxnID{High: 1, Low: uint64(timestamp)}, Mutations: kv.Mutations(nil).Append(mutation)}
}

// mergeBatch merges commit as the only one of lost, and returns the ID of its entry.
func (s *memorySite) mergeBatch(shard uint32, lost *wire.LostBatch, timeline uint64, commit kv.Commit) string {
	s.t.Helper()
	lost.Batch = &wire.ChangeBatch{Timeline: timeline, Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, commit))}
	rows, err := convertBatches(shard, []*wire.LostBatch{lost}, s.timelines, s.abandonedTimelines)
	if err != nil {
		s.t.Fatal(err)
	}
	if len(rows) == 0 {
		s.t.Fatalf("convertBatches returned no row for the commit at timestamp %d", commit.Timestamp)
	}
	s.setRow(string(rows[0].Key), string(rows[0].Value), s.version)
	id, _ := decodeKey(rows[0].Key)
	return id.String()
}

// mergeWrite merges a commit that the latest fork below timestamp has lost.
func (s *memorySite) mergeWrite(timestamp kv.Timestamp, statement string) string {
	s.t.Helper()
	if timestamp > secondFork {
		return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: secondFork}, 2, newWrite(timestamp, statement))
	}
	return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 1, newWrite(timestamp, statement))
}

// requireApply applies ids, and requires that each is refused with expectedRefusal, or none if that is empty.
func (s *memorySite) requireApply(expectedRefusal string, overwrite bool, ids ...string) {
	s.t.Helper()
	response, err := s.log.Settle(s.t.Context(), &pb.SettleLostTransactionsRequest{Ids: ids, State: pb.LostTransaction_APPLIED, Overwrite: overwrite})
	if err != nil {
		s.t.Fatal(err)
	}
	for index, refusal := range response.Errors {
		if (refusal == "") != (expectedRefusal == "") || !strings.Contains(refusal, expectedRefusal) {
			s.t.Fatalf("applying entry %s returned %q, expected %q", ids[index], refusal, expectedRefusal)
		}
	}
}

func (s *memorySite) requireValue(key, expected string) {
	s.t.Helper()
	if value := string(s.rows[key].GetValue()); value != expected {
		s.t.Fatalf("key %q has the value %q, expected %q", key, value, expected)
	}
}

func (s *memorySite) getFirstEntry() *pb.LostTransaction {
	s.t.Helper()
	page, err := s.log.List(s.t.Context(), &pb.ListLostTransactionsRequest{})
	if err != nil {
		s.t.Fatal(err)
	}
	return page.Transactions[0]
}
