// Package client is the Go client of Plimsoll.
package client

import (
	"context"
	"crypto/tls"
	"iter"
	"time"
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	Endpoints []string
	TLS       *tls.Config
	Token     string
	// ConnectionsPerNode defaults to 1.
	ConnectionsPerNode int
	// MaxAttempts bounds the attempts of one operation. Zero means until the context or RetryTimeout ends.
	MaxAttempts int
	// RetryTimeout bounds the retries of an operation whose context has no deadline. Default 30 s.
	RetryTimeout time.Duration
}

// Client is safe for concurrent use. All calls block; use one goroutine per concurrent transaction.
type Client struct{}
type Txn struct{}

// OneShot is a list of conditions and mutations. The zero value is ready; Reset allows reuse. Arguments are copied.
type OneShot struct{}
type Snapshot struct{}
type SnapshotOptions struct {
	Standby bool
	TTL     time.Duration
}

func Open(ctx context.Context, config Config) (*Client, error)          { return nil, ErrUnavailable }
func (c *Client) Close() error                                          { return nil }
func (c *Client) ShardCount() int                                       { return 0 }
func (c *Client) ShardOfKey(key []byte) int                             { return 0 }
func (c *Client) Update(ctx context.Context, fn func(*Txn) error) error { return ErrUnavailable }
func (c *Client) UpdateWithResult(ctx context.Context, fn func(*Txn) error) (Result, error) {
	return Result{}, ErrUnavailable
}
func (c *Client) Commit(ctx context.Context, transaction *OneShot) (Result, error) {
	return Result{}, ErrUnavailable
}
func (c *Client) View(ctx context.Context, fn func(*Txn) error) error        { return ErrUnavailable }
func (c *Client) ViewStandby(ctx context.Context, fn func(*Txn) error) error { return ErrUnavailable }

// WaitForStandby returns the standby's visible read point once it is at or above minimum (0: at once).
func (c *Client) WaitForStandby(ctx context.Context, minimum Timestamp) (ReadPoint, error) {
	return ReadPoint{}, ErrUnavailable
}
func (c *Client) Get(ctx context.Context, key []byte) (Value, error) { return Value{}, ErrUnavailable }
func (c *Client) GetMany(ctx context.Context, keys [][]byte) ([]Value, error) {
	return nil, ErrUnavailable
}
func (c *Client) Scan(ctx context.Context, keyRange Range) iter.Seq2[Row, error] { return nil }
func (c *Client) Put(ctx context.Context, key, value []byte) error               { return ErrUnavailable }
func (c *Client) Delete(ctx context.Context, key []byte) error                   { return ErrUnavailable }
func (c *Client) OpenSnapshot(ctx context.Context, options SnapshotOptions) (*Snapshot, error) {
	return nil, ErrUnavailable
}

func (t *Txn) Get(key []byte) (Value, error)             { return Value{}, ErrUnavailable }
func (t *Txn) GetMany(keys [][]byte) ([]Value, error)    { return nil, ErrUnavailable }
func (t *Txn) GetForUpdate(key []byte) (Value, error)    { return Value{}, ErrUnavailable }
func (t *Txn) Scan(keyRange Range) iter.Seq2[Row, error] { return nil }

// ReadPoint is zero before the first read.
func (t *Txn) ReadPoint() ReadPoint                                  { return ReadPoint{} }
func (t *Txn) Put(key, value []byte)                                 {}
func (t *Txn) Delete(key []byte)                                     {}
func (t *Txn) Add(key []byte, amount int64)                          {}
func (t *Txn) AddBounded(key []byte, amount, minimum, maximum int64) {}

func (o *OneShot) Reset()                                                {}
func (o *OneShot) RequireAbsent(key []byte)                              {}
func (o *OneShot) RequirePresent(key []byte)                             {}
func (o *OneShot) RequireValue(key, value []byte)                        {}
func (o *OneShot) RequireVersion(key []byte, version Timestamp)          {}
func (o *OneShot) Put(key, value []byte)                                 {}
func (o *OneShot) Delete(key []byte)                                     {}
func (o *OneShot) Add(key []byte, amount int64)                          {}
func (o *OneShot) AddBounded(key []byte, amount, minimum, maximum int64) {}

func (s *Snapshot) ReadPoint() ReadPoint { return ReadPoint{} }
func (s *Snapshot) Get(ctx context.Context, key []byte) (Value, error) {
	return Value{}, ErrUnavailable
}
func (s *Snapshot) GetMany(ctx context.Context, keys [][]byte) ([]Value, error) {
	return nil, ErrUnavailable
}
func (s *Snapshot) Scan(ctx context.Context, keyRange Range) iter.Seq2[Row, error] { return nil }
func (s *Snapshot) Close() error                                                   { return nil }
