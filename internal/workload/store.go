package workload

import (
	"context"

	"github.com/jinhai-freight/plimsoll/client"
)

// Site is the role of the site that serves a read.
type Site int

// The sites.
const (
	Primary Site = iota
	Standby
)

func (s Site) String() string { return [...]string{"primary", "standby"}[s] }

// Store is the part of the client API that the workloads use. ClientStore is
// the real implementation; tests substitute one that misbehaves.
type Store interface {
	ShardCount() int
	// Commit runs transaction with retries. Unless the error is
	// client.ErrOutcomeUnknown, a failed transaction has written nothing.
	Commit(ctx context.Context, transaction *Transaction) (client.Result, error)
	Get(ctx context.Context, site Site, key []byte) (client.Value, error)
	// Scan returns rows in key order, all from one snapshot.
	Scan(ctx context.Context, request ScanRequest) ([]client.Row, error)
	// WaitForStandby returns once standby reads include the commits up to timestamp.
	WaitForStandby(ctx context.Context, timestamp client.Timestamp) error
}

// Transaction is a read-write transaction. Its slices are only valid during Store.Commit.
type Transaction struct {
	// RewriteKey, unless nil, is read and replaced by the result of Rewrite in every attempt.
	RewriteKey []byte
	Rewrite    func(current client.Value) ([]byte, error)
	Puts       []Put
	// RequireAbsent makes the transaction conditional on the absence of Puts[0].Key.
	RequireAbsent bool
	// Transfers is sorted by key, which is the order in which they are locked.
	Transfers []Transfer
	// ReadModifyWrite makes every read a locking one, and applies Transfers without Add.
	ReadModifyWrite bool
}

// Put is a write that depends on no read.
type Put struct{ Key, Value []byte }

// Transfer adds Amount to the balance at Key.
type Transfer struct {
	Key    []byte
	Amount int64
}

// AllShards is the ScanRequest.Shard that selects every shard.
const AllShards = -1

// ScanRequest selects the keys in [Start, End).
type ScanRequest struct {
	Site       Site
	Start, End []byte
	Shard      int
	// Limit is the maximum row count. Zero means no limit.
	Limit int
}
