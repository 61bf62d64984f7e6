package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// RetryPolicy configures WithRetries.
type RetryPolicy struct {
	// Timeout is how long a call is repeated after its first failure.
	Timeout time.Duration
	// OnRetry is called from any goroutine, at most once per retryReportInterval.
	OnRetry func(err error)
}

const (
	minRetryDelay       = 100 * time.Millisecond
	maxRetryDelay       = 15 * time.Second
	retryReportInterval = 10 * time.Second
)

// transientCodes are S3 errors that AWS says to retry, although their status is 400 or 409.
var transientCodes = []string{"ConditionalRequestConflict", "OperationAborted", "RequestTimeout", "BadDigest", "IncompleteBody", "ExpiredToken"}

// retryingStore repeats the calls that fail because an S3 server or the network to it is unavailable.
type retryingStore struct {
	Store
	*retrier
}

// retrier is shared by all subdirectories.
type retrier struct {
	policy RetryPolicy
	// hasConnected is set once the server has answered. Before that, a network error more likely means a wrong endpoint.
	hasConnected   atomic.Bool
	lastReportTime atomic.Int64
}

// WithRetries returns store with retries for all calls except Stage. The library's own end after about four seconds.
func WithRetries(store Store, policy RetryPolicy) Store {
	return retryingStore{store, &retrier{policy: policy}}
}

func (r *retrier) isTransient(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		r.hasConnected.Store(true)
		return response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusNotImplemented ||
			response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusRequestTimeout || slices.Contains(transientCodes, response.Code)
	}
	// A syscall.Errno, as of a directory, is a net.Error too.
	_, isRequestError := errors.AsType[*url.Error](err)
	_, isSocketError := errors.AsType[*net.OpError](err)
	return r.hasConnected.Load() && (isRequestError || isSocketError || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded))
}

// repeatCall calls attempt until it succeeds, or fails for good. An attempt that has made progress restarts the timeout.
func (r *retrier) repeatCall(ctx context.Context, attempt func() (hasProgressed bool, err error)) error {
	var firstFailureTime time.Time
	for {
		hasProgressed, err := attempt()
		if err == nil || hasProgressed || errors.Is(err, fs.ErrNotExist) {
			r.hasConnected.Store(true)
		}
		if err == nil || ctx.Err() != nil || !r.isTransient(err) {
			return err
		}
		if firstFailureTime.IsZero() || hasProgressed {
			firstFailureTime = time.Now()
		}
		failureDuration := time.Since(firstFailureTime)
		if failureDuration >= r.policy.Timeout {
			return fmt.Errorf("%w (retried for %s)", err, r.policy.Timeout)
		}
		if now, last := time.Now().UnixNano(), r.lastReportTime.Load(); now-last >= int64(retryReportInterval) && r.lastReportTime.CompareAndSwap(last, now) {
			r.policy.OnRetry(err)
		}
		delay := min(max(failureDuration/4, minRetryDelay), maxRetryDelay)
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
	}
}

func (s retryingStore) Join(name string) Store { return retryingStore{s.Store.Join(name), s.retrier} }

func (s retryingStore) Create(ctx context.Context, name string, data []byte) error {
	return s.repeatCall(ctx, func() (bool, error) { return false, s.Store.Create(ctx, name, data) })
}

func (s retryingStore) Delete(ctx context.Context, name string) error {
	return s.repeatCall(ctx, func() (bool, error) { return false, s.Store.Delete(ctx, name) })
}

func (s retryingStore) Read(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	err = s.repeatCall(ctx, func() (_ bool, err error) {
		data, err = s.Store.Read(ctx, name, offset, length)
		return false, err
	})
	return data, err
}

// List lists again from the start after a failure, and skips the entries that it has yielded.
// It cannot continue after the last name, because a page has its subdirectories after its objects.
func (s retryingStore) List(ctx context.Context, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		isYielded := map[string]bool{}
		err := s.repeatCall(ctx, func() (hasProgressed bool, _ error) {
			for entry, err := range s.Store.List(ctx, after) {
				if err != nil {
					return hasProgressed, err
				}
				if !isYielded[entry.Name] {
					if isYielded[entry.Name], hasProgressed = true, true; !yield(entry, nil) {
						break
					}
				}
			}
			return true, nil
		})
		if err != nil {
			yield(Entry{}, err)
		}
	}
}
