package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// ClientStore implements Store with the public client.
type ClientStore struct {
	clients  []*client.Client
	oneShots sync.Pool
}

// OpenClientStore opens clientCount independent clients, over which
// transactions and primary reads are spread at random.
func OpenClientStore(ctx context.Context, config client.Config, clientCount int) (*ClientStore, error) {
	store := &ClientStore{oneShots: sync.Pool{New: func() any { return new(client.OneShot) }}}
	for range clientCount {
		opened, err := client.Open(ctx, config)
		if err != nil {
			return nil, errors.Join(err, store.Close())
		}
		store.clients = append(store.clients, opened)
	}
	return store, nil
}

// Close closes all clients.
func (s *ClientStore) Close() error {
	var err error
	for _, opened := range s.clients {
		err = errors.Join(err, opened.Close())
	}
	return err
}

func (s *ClientStore) pickClient() *client.Client { return s.clients[rand.IntN(len(s.clients))] }

// standbyClient returns the same client every time, because standby reads are
// monotonic only per client.
func (s *ClientStore) standbyClient() *client.Client { return s.clients[0] }

// ShardCount implements Store.
func (s *ClientStore) ShardCount() int { return s.clients[0].ShardCount() }

// Commit implements Store.
func (s *ClientStore) Commit(ctx context.Context, transaction *Transaction) (client.Result, error) {
	if transaction.RewriteKey == nil && (!transaction.ReadModifyWrite || len(transaction.Transfers) == 0) {
		return s.commitOneShot(ctx, transaction)
	}
	return s.pickClient().UpdateWithResult(ctx, transaction.runInteractive)
}

func (s *ClientStore) commitOneShot(ctx context.Context, transaction *Transaction) (client.Result, error) {
	oneShot := s.oneShots.Get().(*client.OneShot)
	defer s.oneShots.Put(oneShot)
	oneShot.Reset()
	if transaction.RequireAbsent {
		oneShot.RequireAbsent(transaction.Puts[0].Key)
	}
	for _, put := range transaction.Puts {
		oneShot.Put(put.Key, put.Value)
	}
	for _, transfer := range transaction.Transfers {
		oneShot.Add(transfer.Key, transfer.Amount)
	}
	return s.pickClient().Commit(ctx, oneShot)
}

// runInteractive is one attempt of t.
func (t *Transaction) runInteractive(txn *client.Txn) error {
	if t.RewriteKey != nil {
		if err := t.rewriteRow(txn); err != nil {
			return err
		}
	}
	for _, transfer := range t.Transfers {
		if !t.ReadModifyWrite {
			txn.Add(transfer.Key, transfer.Amount)
		} else if err := rewriteBalance(txn, transfer); err != nil {
			return err
		}
	}
	if t.RequireAbsent {
		existing, err := txn.Get(t.Puts[0].Key)
		if err != nil {
			return err
		}
		if existing.Found {
			return client.ErrConditionFailed
		}
	}
	for _, put := range t.Puts {
		txn.Put(put.Key, put.Value)
	}
	return nil
}

func (t *Transaction) rewriteRow(txn *client.Txn) error {
	read := txn.Get
	if t.ReadModifyWrite {
		read = txn.GetForUpdate
	}
	current, err := read(t.RewriteKey)
	if err != nil {
		return err
	}
	next, err := t.Rewrite(current)
	if err != nil {
		return err
	}
	txn.Put(t.RewriteKey, next)
	return nil
}

func rewriteBalance(txn *client.Txn, transfer Transfer) error {
	current, err := txn.GetForUpdate(transfer.Key)
	if err != nil {
		return err
	}
	balance, ok := kv.ParseInteger(current.Data)
	if !ok {
		return fmt.Errorf("account %s holds %q, expected an integer: %w", transfer.Key, current.Data, client.ErrInvalidArgument)
	}
	txn.Put(transfer.Key, kv.FormatInteger(balance+transfer.Amount))
	return nil
}

// Get implements Store.
func (s *ClientStore) Get(ctx context.Context, site Site, key []byte) (client.Value, error) {
	if site == Primary {
		return s.pickClient().Get(ctx, key)
	}
	var value client.Value
	err := s.standbyClient().ViewStandby(ctx, func(txn *client.Txn) (err error) {
		value, err = txn.Get(key)
		return err
	})
	return value, err
}

// Scan implements Store.
func (s *ClientStore) Scan(ctx context.Context, request ScanRequest) ([]client.Row, error) {
	keyRange := client.Range{Start: request.Start, End: request.End, Limit: request.Limit}
	if request.Shard != AllShards {
		keyRange = keyRange.InShard(request.Shard)
	}
	view := s.pickClient().View
	if request.Site == Standby {
		view = s.standbyClient().ViewStandby
	}
	rows := make([]client.Row, 0, request.Limit)
	err := view(ctx, func(txn *client.Txn) error {
		rows = rows[:0]
		for row, err := range txn.Scan(keyRange) {
			if err != nil {
				return err
			}
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}

// WaitForStandby implements Store.
func (s *ClientStore) WaitForStandby(ctx context.Context, timestamp client.Timestamp) error {
	_, err := s.standbyClient().WaitForStandby(ctx, timestamp)
	return err
}
