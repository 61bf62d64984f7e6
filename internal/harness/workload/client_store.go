package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ClientStore implements Store with the public client.
type ClientStore struct {
	clients []*client.Client
	// scanner and prober are separate, so that a page of an audit delays neither
	// the transactions nor the lag samples on its connection. There is only one of
	// each, because standby reads are monotonic per client.
	scanner, prober *client.Client
	// allClients holds all of the above.
	allClients []*client.Client
	config     client.Config
	oneShots   sync.Pool
}

// OpenClientStore opens clientCount independent clients, over which the
// operations are spread at random, and two more for scans and lag samples.
func OpenClientStore(ctx context.Context, config client.Config, clientCount int) (*ClientStore, error) {
	// The audit and the lag samples must go on while the standby is behind.
	config.MaxStandbyAge = client.AnyAge
	store := &ClientStore{config: config, oneShots: sync.Pool{New: func() any { return new(client.OneShot) }}}
	for range clientCount + 2 {
		opened, err := client.Open(ctx, config)
		if err != nil {
			return nil, errors.Join(err, store.Close())
		}
		store.allClients = append(store.allClients, opened)
	}
	store.scanner, store.prober, store.clients = store.allClients[0], store.allClients[1], store.allClients[2:]
	return store, nil
}

// Close closes all clients.
func (s *ClientStore) Close() error {
	var err error
	for _, opened := range s.allClients {
		err = errors.Join(err, opened.Close())
	}
	return err
}

func (s *ClientStore) pickClient() *client.Client { return s.clients[rand.IntN(len(s.clients))] }

// ShardCount implements Store.
func (s *ClientStore) ShardCount() int { return s.clients[0].ShardCount() }

// Submit implements Store.
func (s *ClientStore) Submit(ctx context.Context, readKey []byte, execution *Execution) {
	s.pickClient().Submit(ctx, readKey, execution)
}

// SubmitLocking implements Store.
func (s *ClientStore) SubmitLocking(ctx context.Context, readKey []byte, execution *Execution) {
	readKey = bytes.Clone(readKey)
	runAttempt := func(txn *client.Txn) (err error) {
		var current client.Value
		if readKey != nil {
			if current, err = txn.GetForUpdate(readKey); err != nil {
				return err
			}
		}
		writer := txnWriter{Txn: txn, isLocking: true}
		if err := execution.BuildWrites(current, &writer); err != nil {
			return err
		}
		return writer.checkCondition()
	}
	go func() { execution.Finish(s.pickClient().UpdateWithResult(ctx, runAttempt)) }()
}

// SubmitBlocking implements Store.
func (s *ClientStore) SubmitBlocking(ctx context.Context, readKey []byte, execution *Execution) {
	go s.runBlocking(ctx, bytes.Clone(readKey), execution)
}

func (s *ClientStore) runBlocking(ctx context.Context, readKey []byte, execution *Execution) {
	if readKey != nil {
		execution.Finish(s.pickClient().UpdateWithResult(ctx, func(txn *client.Txn) error { return execution.runAttempt(txn, readKey) }))
		return
	}
	transaction := s.oneShots.Get().(*client.OneShot)
	defer s.oneShots.Put(transaction)
	transaction.Reset()
	_ = execution.BuildWrites(client.Value{}, transaction) // Only a value that was read can be wrong.
	execution.Finish(s.pickClient().Commit(ctx, transaction))
}

func (e *Execution) runAttempt(txn *client.Txn, readKey []byte) (err error) {
	eventCount := scannedEventCount
	if e.workload.scansEvents && e.kind == updateStatus {
		if eventCount, err = e.scanEvents(txn); err != nil {
			return err
		}
	}
	current, err := txn.Get(readKey)
	if err != nil {
		return err
	}
	return cmp.Or(e.BuildWrites(current, &txnWriter{Txn: txn}), e.checkEventCount(eventCount))
}

// txnWriter implements Writer with an interactive transaction.
type txnWriter struct {
	*client.Txn
	// isLocking turns every Add into a locking read and a Put.
	isLocking bool
	// absentKey is read last, so that the snapshot is taken after the first lock is granted.
	absentKey []byte
	// absentValue is the Put to absentKey, which is held back so that the read does not return it.
	absentValue []byte
	err         error
}

func (w *txnWriter) RequireAbsent(key []byte) { w.absentKey = bytes.Clone(key) }

func (w *txnWriter) Put(key, value []byte) {
	if bytes.Equal(key, w.absentKey) {
		w.absentValue = bytes.Clone(value)
		return
	}
	w.Txn.Put(key, value)
}

func (w *txnWriter) Add(key []byte, amount int64) {
	if !w.isLocking {
		w.Txn.Add(key, amount)
		return
	}
	current, err := w.GetForUpdate(key)
	balance, ok := kv.ParseInteger(current.Data)
	if err == nil && !ok {
		err = fmt.Errorf("account %s holds %.32q, expected an integer: %w", key, current.Data, client.ErrInvalidArgument)
	}
	w.err = cmp.Or(w.err, err)
	w.Txn.Put(key, kv.FormatInteger(balance+amount))
}

// checkCondition completes the attempt, and returns its first error.
func (w *txnWriter) checkCondition() error {
	if w.err != nil || w.absentKey == nil {
		return w.err
	}
	existing, err := w.Get(w.absentKey)
	if existing.Found {
		return client.ErrConditionFailed
	}
	w.Txn.Put(w.absentKey, w.absentValue)
	return err
}

// PutRows implements Store.
func (s *ClientStore) PutRows(ctx context.Context, rows []client.Row) (client.Timestamp, error) {
	transaction := s.oneShots.Get().(*client.OneShot)
	defer s.oneShots.Put(transaction)
	transaction.Reset()
	for _, row := range rows {
		transaction.Put(row.Key, row.Value)
	}
	result, err := s.pickClient().Commit(ctx, transaction)
	return result.CommitTimestamp, err
}

// Get implements Store.
func (s *ClientStore) Get(ctx context.Context, key []byte) (client.Value, error) {
	return s.pickClient().Get(ctx, key)
}

// ProbeStandby implements Store.
func (s *ClientStore) ProbeStandby(ctx context.Context, key []byte, timestamp client.Timestamp, onVisible func()) (value client.Value, err error) {
	if _, err := s.prober.WaitForStandby(ctx, client.Result{CommitTimestamp: timestamp}); err != nil {
		return value, err
	}
	onVisible()
	err = s.prober.ViewStandby(ctx, func(txn *client.Txn) (err error) {
		value, err = txn.Get(key)
		return err
	})
	return value, err
}

// CompareDigests implements Store.
func (s *ClientStore) CompareDigests(ctx context.Context) ([]string, error) {
	return adminclient.CompareSites(ctx, s.config)
}

// Scan implements Store.
func (s *ClientStore) Scan(ctx context.Context, request ScanRequest) ([]client.Row, error) {
	view := s.scanner.View
	if request.Site == Standby {
		view = s.scanner.ViewStandby
	}
	rows := make([]client.Row, 0, request.Limit)
	err := view(ctx, func(txn *client.Txn) error {
		rows = rows[:0]
		return visitRows(txn.Scan(request.getRange()), func(row client.Row) { rows = append(rows, row) })
	})
	return rows, err
}

// ScanPinned implements Store.
func (s *ClientStore) ScanPinned(ctx context.Context, request ScanRequest, visit func(client.Row)) error {
	snapshot, err := s.scanner.OpenSnapshot(ctx, client.SnapshotOptions{Standby: request.Site == Standby, Unconfirmed: true, Label: "audit"})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return visitRows(snapshot.Scan(ctx, request.getRange()), visit)
}

func (request ScanRequest) getRange() client.Range {
	keyRange := client.Range{Start: request.Start, End: request.End, Limit: request.Limit}
	if request.Shard != AllShards {
		keyRange = keyRange.InShard(request.Shard)
	}
	return keyRange
}

func visitRows(rows iter.Seq2[client.Row, error], visit func(client.Row)) error {
	for row, err := range rows {
		if err != nil {
			return err
		}
		visit(row)
	}
	return nil
}

// WaitForStandby implements Store.
func (s *ClientStore) WaitForStandby(ctx context.Context, timestamp client.Timestamp) error {
	_, err := s.scanner.WaitForStandby(ctx, client.Result{CommitTimestamp: timestamp})
	return err
}
