package client

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// renewalsPerTTL lets a snapshot survive failed renewals.
const renewalsPerTTL = 4

// SnapshotOptions configures OpenSnapshot. The zero value pins the primary.
type SnapshotOptions struct {
	// Standby pins the snapshot on the standby site.
	Standby bool
	// MaxAge, if positive, replaces Config.MaxStandbyAge. It applies only when the snapshot is opened.
	MaxAge time.Duration
	// Unconfirmed does not wait until the standby has a snapshot of the primary. A forced promotion can then lose its rows.
	Unconfirmed bool
	// TTL is how long the nodes keep the snapshot after this process has stopped
	// renewing it. Zero means one minute.
	TTL time.Duration
	// Label says in at most 64 bytes what the snapshot is for. `plimsoll snapshot list` shows it.
	Label string
}

// Snapshot is a read point that outlasts restarts of nodes and moves of replicas. It ends at Close, at a
// switchover or promotion, or when a node runs low on space, because the nodes keep its tables on disk.
// While a node that holds it is down, reads may fail with ErrUnavailable. It is safe for concurrent use.
type Snapshot struct {
	// reader is never modified, because its read point is fixed.
	reader        reader
	label         string
	isUnconfirmed bool
	stopRenewing  context.CancelFunc
	renewer       sync.WaitGroup
	closed        atomic.Bool
}

// OpenSnapshot pins the latest state of all shards and renews the pin in the
// background. The context only bounds this call. While the lag limit is in
// force, it waits until the standby has that state, so no promotion loses it.
func (c *Client) OpenSnapshot(ctx context.Context, options SnapshotOptions) (*Snapshot, error) {
	ttl, failure := resolveSnapshotTTL(options.TTL)
	if failure != nil {
		return nil, failure
	}
	snapshot := &Snapshot{reader: reader{client: c, standby: options.Standby, maxAge: options.MaxAge, pinned: true}, label: options.Label, isUnconfirmed: options.Unconfirmed}
	if failure := snapshot.open(ctx, ttl); failure != nil {
		return nil, failure
	}
	snapshot.startRenewing(ttl)
	return snapshot, nil
}

func resolveSnapshotTTL(ttl time.Duration) (time.Duration, *Error) {
	if ttl = cmp.Or(ttl, timing.DefaultSnapshotTTL); ttl < timing.MinSnapshotTTL {
		return 0, newError(ErrInvalidArgument, "SnapshotOptions.TTL is %s, the minimum is %s", ttl, timing.MinSnapshotTTL)
	}
	return ttl, nil
}

func (s *Snapshot) startRenewing(ttl time.Duration) {
	renewalContext, stop := context.WithCancel(s.reader.client.pool.ctx)
	s.stopRenewing = stop
	s.renewer.Go(func() { s.renew(renewalContext, ttl) })
}

// open creates the pin.
func (s *Snapshot) open(ctx context.Context, ttl time.Duration) *Error {
	s.reader.skipsRetries = true
	for retries := (retrier{client: s.reader.client}); ; {
		failure := s.tryOpen(ctx, ttl)
		if failure == nil {
			s.reader.skipsRetries = false
			return nil
		}
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return failure
		}
	}
}

// tryOpen makes one attempt. If ctx ends first, that continues in the background, because only its response names the pin to release.
func (s *Snapshot) tryOpen(ctx context.Context, ttl time.Duration) *Error {
	if ctx.Err() != nil {
		return newContextError(ctx)
	}
	result := make(chan *Error)
	go func() {
		failure := s.pin(context.WithoutCancel(ctx), ttl)
		select {
		case result <- failure:
		case <-ctx.Done():
			if failure == nil {
				_ = s.release() // The pin also expires.
			}
		}
	}()
	select {
	case failure := <-result:
		return failure
	case <-ctx.Done():
		return newContextError(ctx)
	}
}

// pin creates or extends the pin, or releases it if ttl is zero.
func (s *Snapshot) pin(ctx context.Context, ttl time.Duration) *Error {
	request := &pb.PinSnapshotRequest{ReadPoint: &pb.ReadPoint{}, TtlMs: uint64(ttl.Milliseconds()), Label: s.label, Unconfirmed: s.isUnconfirmed}
	response, failure := s.reader.send(ctx, anyShard, &pb.Request{PinSnapshot: request}, request.ReadPoint)
	if failure == nil {
		s.reader.adoptReadPoint(response.PinSnapshot.ReadPoint)
	}
	return failure
}

// renew does not report failures: if the pin is lost, reads fail with ErrSnapshotExpired.
func (s *Snapshot) renew(ctx context.Context, ttl time.Duration) {
	for sleep(ctx, ttl/renewalsPerTTL) {
		if failure := s.pin(ctx, ttl); failure != nil && failure.is(ErrSnapshotExpired) {
			return
		}
	}
}

// Close releases the snapshot. If it returns an error, the snapshot expires after its TTL.
func (s *Snapshot) Close() error {
	if !s.stopUse() {
		return nil
	}
	return s.release()
}

// stopUse ends the reads and renewals. It returns false if they have ended before.
func (s *Snapshot) stopUse() bool {
	if s.closed.Swap(true) {
		return false
	}
	s.stopRenewing()
	s.renewer.Wait()
	return true
}

func (s *Snapshot) release() error {
	ctx, cancel := context.WithTimeout(context.Background(), timing.SnapshotReleaseTimeout)
	defer cancel()
	if failure := s.pin(ctx, 0); failure != nil && !failure.is(ErrSnapshotExpired) {
		return failure
	}
	return nil
}

// ReadPoint returns the timestamp and timeline of the snapshot.
func (s *Snapshot) ReadPoint() ReadPoint { return s.reader.point }

// Get reads key.
func (s *Snapshot) Get(ctx context.Context, key []byte) (Value, error) {
	return getFirstValue(s.GetMany(ctx, [][]byte{key}))
}

// GetMany reads keys. The values are in the order of keys.
func (s *Snapshot) GetMany(ctx context.Context, keys [][]byte) ([]Value, error) {
	if s.closed.Load() {
		return nil, newSnapshotClosedError()
	}
	return s.reader.get(ctx, keys, lockRequest{})
}

// Scan iterates over keyRange in key order. An error is the last element.
func (s *Snapshot) Scan(ctx context.Context, keyRange Range) iter.Seq2[Row, error] {
	if s.closed.Load() {
		return func(yield func(Row, error) bool) { yield(Row{}, newSnapshotClosedError()) }
	}
	return limitRows(s.reader.scan(ctx, keyRange), keyRange.Limit)
}

func newSnapshotClosedError() *Error { return newError(ErrClosed, "the Snapshot was closed") }
