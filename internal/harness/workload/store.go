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
	// Submit starts a transaction that reads readKey, unless that is nil, and
	// applies execution.BuildWrites. It copies readKey and does not block. It
	// retries, and then calls execution.Finish. Unless the error is
	// client.ErrOutcomeUnknown, a failed transaction has written nothing.
	Submit(ctx context.Context, readKey []byte, execution *Execution)
	// SubmitLocking is Submit with locking reads, and with every Add turned into a read and a Put.
	SubmitLocking(ctx context.Context, readKey []byte, execution *Execution)
	// SubmitBlocking is Submit through the blocking calls of the client. It also makes the scans of freight-scan.
	SubmitBlocking(ctx context.Context, readKey []byte, execution *Execution)
	// PutRows writes rows in one transaction, and returns its commit timestamp.
	PutRows(ctx context.Context, rows []client.Row) (client.Timestamp, error)
	// Get reads from the primary.
	Get(ctx context.Context, key []byte) (client.Value, error)
	// Scan returns rows in key order, all from one snapshot.
	Scan(ctx context.Context, request ScanRequest) ([]client.Row, error)
	// ScanPinned visits the rows of Scan at a pinned snapshot, for however long that takes.
	ScanPinned(ctx context.Context, request ScanRequest, visit func(client.Row)) error
	// WaitForStandby returns once standby scans include the commits up to timestamp.
	WaitForStandby(ctx context.Context, timestamp client.Timestamp) error
	// ProbeStandby calls onVisible as soon as the standby offers a snapshot that
	// includes timestamp, and then reads key from it. Scans do not delay it.
	ProbeStandby(ctx context.Context, key []byte, timestamp client.Timestamp, onVisible func()) (client.Value, error)
	// CompareDigests describes the replicas of either site whose rows differ. It
	// fails unless it has compared every shard across the sites.
	CompareDigests(ctx context.Context) (differences []string, err error)
}

// Writer receives the writes of one attempt, and copies its arguments.
type Writer interface {
	RequireAbsent(key []byte)
	Put(key, value []byte)
	Add(key []byte, amount int64)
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
