package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"
)

const (
	dialTimeout = 30 * time.Second
	// maxUnsentBytes bounds what the kernel queues for a connection, so that reads of a request's body follow the link's progress.
	maxUnsentBytes = 128 << 10
	// maxErrorBodyBytes bounds the read of an error response.
	maxErrorBodyBytes = 64 << 10
)

// idleTimer cancels a call that transfers nothing for timeout. A slow transfer may take any time.
type idleTimer struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

type idleTimerKey struct{}

// startIdleTimer returns a context whose requests restart the timer while their bodies are transferred.
func startIdleTimer(ctx context.Context, timeout time.Duration) (context.Context, *idleTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	t := &idleTimer{timeout: timeout, cancel: cancel}
	t.timer = time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no data was transferred for %s: %w", timeout, context.DeadlineExceeded)) })
	return context.WithValue(ctx, idleTimerKey{}, t), t
}

func (t *idleTimer) restart() { t.timer.Reset(t.timeout) }

func (t *idleTimer) pause() { t.timer.Stop() }

func (t *idleTimer) close() {
	t.pause()
	t.cancel(nil)
}

// timedBody restarts timer for every read after its first ignoredBytes.
type timedBody struct {
	io.ReadCloser
	timer        *idleTimer
	ignoredBytes int
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.ignoredBytes -= count; count > 0 && b.ignoredBytes < 0 {
		b.timer.restart()
	}
	return count, err
}

// transport reports progress to a request's idleTimer, and tells the server's 404 from a proxy's.
type transport struct{ next http.RoundTripper }

func newTransport(isSecure bool) (http.RoundTripper, error) {
	next, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			// Without the option, progress is only measured in larger steps.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}}
	next.DialContext = dialer.DialContext
	return transport{next}, nil
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	timer, hasTimer := request.Context().Value(idleTimerKey{}).(*idleTimer)
	if hasTimer && request.ContentLength > 0 {
		// The kernel accepts the first bytes of every retry, even if the server is unreachable.
		request = request.Clone(request.Context())
		request.Body = &timedBody{request.Body, timer, 2 * maxUnsentBytes}
	}
	response, err := t.next.RoundTrip(request)
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusNotFound && request.Method != http.MethodHead:
		return checkNotFound(response)
	case hasTimer && response.StatusCode < http.StatusMultipleChoices:
		response.Body = &timedBody{response.Body, timer, 0}
	}
	return response, nil
}

// checkNotFound returns an error, which the library retries, unless response has an S3 error code.
// The library would take any other 404, such as that of a proxy without a backend, for an absent object.
func checkNotFound(response *http.Response) (*http.Response, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	response.Body.Close()
	if err != nil {
		return nil, err
	}
	var details minio.ErrorResponse
	if xml.Unmarshal(body, &details) != nil || details.Code == "" {
		return nil, fmt.Errorf("the response %q has no S3 error code: %.80q", response.Status, body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
