// Package workloadtest provides an in-memory workload.Store whose faults tests can script.
package workloadtest

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// Timeline is the timeline of every commit.
const Timeline client.TimelineID = 7

// Write is one mutation of a transaction.
type Write struct {
	Key, Value []byte
	// Amount is added to the row if IsAdd is set.
	Amount int64
	IsAdd  bool
}

// Commit is a transaction that is about to be applied. An interceptor may change it.
type Commit struct {
	Timestamp client.Timestamp
	// Writes holds the mutations to apply, by workload.Site.
	Writes [2][]Write
	// Err is returned to the caller, whatever is applied.
	Err error
}

// Store runs transactions serially and applies them to both sites at once.
type Store struct {
	// DigestError, unless nil, is the result of CompareDigests.
	DigestError error
	shardCount  int

	mutex     sync.Mutex
	timestamp client.Timestamp
	// rows is indexed by workload.Site, then by shard.
	rows        [2][]map[string]client.Row
	interceptor func(*Commit)
}

// NewStore returns an empty store.
func NewStore(shardCount int) *Store {
	s := &Store{shardCount: shardCount}
	for site := range s.rows {
		for range shardCount {
			s.rows[site] = append(s.rows[site], make(map[string]client.Row))
		}
	}
	return s
}

// SetInterceptor makes the store call interceptor before it applies each
// commit. The store is locked during the call. Nil removes the interceptor.
func (s *Store) SetInterceptor(interceptor func(*Commit)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interceptor = interceptor
}

// ShardCount implements workload.Store.
func (s *Store) ShardCount() int { return s.shardCount }

// writeList implements workload.Writer.
type writeList struct {
	writes    []Write
	absentKey []byte
}

func (l *writeList) RequireAbsent(key []byte) { l.absentKey = bytes.Clone(key) }

func (l *writeList) Put(key, value []byte) {
	l.writes = append(l.writes, Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
}

func (l *writeList) Add(key []byte, amount int64) {
	l.writes = append(l.writes, Write{Key: bytes.Clone(key), Amount: amount, IsAdd: true})
}

// Submit implements workload.Store.
func (s *Store) Submit(_ context.Context, readKey []byte, execution *workload.Execution) {
	readKey = bytes.Clone(readKey)
	go func() { execution.Finish(s.execute(readKey, execution)) }()
}

// SubmitLocking implements workload.Store. Serial transactions need no locks.
func (s *Store) SubmitLocking(ctx context.Context, readKey []byte, execution *workload.Execution) {
	s.Submit(ctx, readKey, execution)
}

// SubmitBlocking implements workload.Store.
func (s *Store) SubmitBlocking(ctx context.Context, readKey []byte, execution *workload.Execution) {
	s.Submit(ctx, readKey, execution)
}

func (s *Store) execute(readKey []byte, execution *workload.Execution) (client.Result, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var list writeList
	if err := execution.BuildWrites(s.getValue(workload.Primary, readKey), &list); err != nil || len(list.writes) == 0 {
		return client.Result{}, err
	}
	if s.getValue(workload.Primary, list.absentKey).Found {
		return client.Result{}, client.ErrConditionFailed
	}
	return s.commitWrites(list.writes)
}

// PutRows implements workload.Store.
func (s *Store) PutRows(_ context.Context, rows []client.Row) (client.Timestamp, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var list writeList
	for _, row := range rows {
		list.Put(row.Key, row.Value)
	}
	result, err := s.commitWrites(list.writes)
	return result.CommitTimestamp, err
}

func (s *Store) commitWrites(writes []Write) (client.Result, error) {
	s.timestamp++
	commit := Commit{Timestamp: s.timestamp, Writes: [2][]Write{writes, slices.Clone(writes)}}
	if s.interceptor != nil {
		s.interceptor(&commit)
	}
	for site, siteWrites := range commit.Writes {
		for _, write := range siteWrites {
			s.applyWrite(workload.Site(site), write)
		}
	}
	return client.Result{CommitTimestamp: s.timestamp, Timeline: Timeline, AttemptCount: 1}, commit.Err
}

func (s *Store) applyWrite(site workload.Site, write Write) {
	if write.IsAdd {
		balance, _ := kv.ParseInteger(s.getValue(site, write.Key).Data)
		write.Value = kv.FormatInteger(balance + write.Amount)
	}
	s.rows[site][kv.ShardOfKey(write.Key, s.shardCount)][string(write.Key)] = client.Row{Key: write.Key, Value: write.Value, Version: s.timestamp}
}

func (s *Store) getValue(site workload.Site, key []byte) client.Value {
	row, found := s.rows[site][kv.ShardOfKey(key, s.shardCount)][string(key)]
	return client.Value{Data: row.Value, Found: found, Version: row.Version}
}

// Get implements workload.Store.
func (s *Store) Get(_ context.Context, key []byte) (client.Value, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getValue(workload.Primary, key), nil
}

// ProbeStandby implements workload.Store.
func (s *Store) ProbeStandby(_ context.Context, key []byte, _ client.Timestamp, onVisible func()) (client.Value, error) {
	onVisible()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getValue(workload.Standby, key), nil
}

// CompareDigests implements workload.Store.
func (s *Store) CompareDigests(context.Context) (differences []string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.DigestError != nil {
		return nil, s.DigestError
	}
	for shard := range s.shardCount {
		if !reflect.DeepEqual(s.rows[workload.Primary][shard], s.rows[workload.Standby][shard]) {
			differences = append(differences, fmt.Sprintf("shard %d differs", shard))
		}
	}
	return differences, nil
}

// Scan implements workload.Store.
func (s *Store) Scan(_ context.Context, request workload.ScanRequest) ([]client.Row, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var rows []client.Row
	for shard, shardRows := range s.rows[request.Site] {
		if request.Shard != workload.AllShards && request.Shard != shard {
			continue
		}
		for _, row := range shardRows {
			if (kv.Range{Start: request.Start, End: request.End}).Contains(row.Key) {
				rows = append(rows, row)
			}
		}
	}
	slices.SortFunc(rows, func(left, right client.Row) int { return bytes.Compare(left.Key, right.Key) })
	if request.Limit > 0 {
		rows = rows[:min(len(rows), request.Limit)]
	}
	return rows, nil
}

// WaitForStandby implements workload.Store. The standby never lags.
func (*Store) WaitForStandby(context.Context, client.Timestamp) error { return nil }

// ScanPinned implements workload.Store.
func (s *Store) ScanPinned(ctx context.Context, request workload.ScanRequest, visit func(client.Row)) error {
	rows, err := s.Scan(ctx, request)
	for _, row := range rows {
		visit(row)
	}
	return err
}
