package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/jinhai-freight/plimsoll/internal/sys/logqueue"
)

// exitCodeBrokenPipe is what a shell reports for a process that SIGPIPE has ended.
const exitCodeBrokenPipe = 128 + int(syscall.SIGPIPE)

// RunProcess is Run on the arguments, streams and signals of this process. A signal or a closed
// stdout cancels the command, so that it releases its snapshots and deletes its temporary files.
func RunProcess() int {
	ctx, stopInterrupts := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The second of these signals has its default effect.
	context.AfterFunc(ctx, stopInterrupts)
	// nohup starts a process with SIGHUP ignored. A closing terminal may send it twice, so it stays handled.
	if !signal.Ignored(syscall.SIGHUP) {
		var stopHangups context.CancelFunc
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stopHangups()
	}
	// With a handler, a write to a closed stdout or stderr returns EPIPE. A broken socket raises
	// SIGPIPE too, so the signal itself must cancel nothing.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return Run(ctx, os.Args[1:], os.Stdin, pipeWriter{os.Stdout, cancel}, os.Stderr)
}

// pipeWriter calls cancel when the reader of its pipe has exited.
type pipeWriter struct {
	writer io.Writer
	cancel context.CancelCauseFunc
}

func (w pipeWriter) Write(data []byte) (int, error) {
	byteCount, err := w.writer.Write(data)
	if errors.Is(err, syscall.EPIPE) {
		w.cancel(err)
	}
	return byteCount, err
}

func isStdoutClosed(ctx context.Context) bool {
	return errors.Is(context.Cause(ctx), syscall.EPIPE)
}

// ignoreHangups keeps a service running through the SIGHUP of a log or certificate rotation.
func ignoreHangups() { signal.Ignore(syscall.SIGHUP) }

// enterServiceMode lets a long-running command outlast SIGHUP, and a reader of its log that stalls or exits.
func (a *app) enterServiceMode() {
	ignoreHangups()
	a.stderr = logqueue.NewWriter(a.stderr, func(recordCount int64) {
		a.newLogger(slog.LevelWarn).Warn("log records were dropped, because the reader of stderr had stalled", "record_count", recordCount)
	})
}

func (a *app) flushStderr() {
	if queue, isDetached := a.stderr.(*logqueue.Writer); isDetached {
		queue.Flush()
	}
}
