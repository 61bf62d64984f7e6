package wal

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"
)

const (
	defaultSegmentBytes = 64 << 20
	defaultMinFreeBytes = 1 << 30
	defaultReserveBytes = 64 << 20

	minDefaultRetentionBytes = 1 << 30
	maxDefaultRetentionBytes = 64 << 30

	maxSegmentBytes = 1 << 30
)

// Options configures a FileLog. A zero field selects its default.
type Options struct {
	// SegmentBytes is the size of a segment file, from 4 KiB to 1 GiB; default 64 MiB,
	// or a quarter of RetentionBytes if that is less. The first segments of a log are smaller.
	SegmentBytes uint64
	// RetentionBytes is the total size up to which released segments are kept for
	// catch-up and change feeds; default 5% of the file system, from 1 to 64 GiB. They are
	// deleted earlier when less than twice MinFreeBytes is free. Unreleased entries are never deleted.
	RetentionBytes uint64
	// MinFreeBytes is the free space below which Stats.LowSpace is set; default
	// 1 GiB or 5% of the file system, whichever is less.
	MinFreeBytes uint64
	// ReserveBytes is the space that is set aside for a full disk; default 64 MiB or
	// 2% of the file system, whichever is less.
	ReserveBytes uint64
	// OnFailure is called once after a failed write or fsync, or an invalid batch.
	// No done callback runs afterwards. It may call Close.
	OnFailure func(error)
	// OnWrite is called on the writer goroutine after each frame of batches, with the time of its sync and the manifest's. It must not block.
	OnWrite func(duration time.Duration, byteCount int)
	// WaitAfterWrite keeps the frames apart. The writer goroutine calls it with the duration of each. By default it returns at once.
	WaitAfterWrite func(elapsed time.Duration)
	// Logger receives warnings about disk space; by default they are discarded.
	Logger *slog.Logger
}

// applyDefaults validates o and fills its zero fields for a file system of totalBytes.
func (o *Options) applyDefaults(totalBytes uint64) error {
	o.RetentionBytes = cmp.Or(o.RetentionBytes, min(max(totalBytes/20, minDefaultRetentionBytes), maxDefaultRetentionBytes))
	// The log shrinks by whole segments, so a small budget needs small ones.
	o.SegmentBytes = cmp.Or(o.SegmentBytes, min(defaultSegmentBytes, max(o.RetentionBytes/4/blockSize*blockSize, initialSegmentBytes)))
	o.MinFreeBytes = cmp.Or(o.MinFreeBytes, min(defaultMinFreeBytes, totalBytes/20))
	o.ReserveBytes = cmp.Or(o.ReserveBytes, max(min(defaultReserveBytes, totalBytes/50), blockSize))
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.OnWrite == nil {
		o.OnWrite = func(time.Duration, int) {}
	}
	if o.WaitAfterWrite == nil {
		o.WaitAfterWrite = func(time.Duration) {}
	}
	if o.OnFailure == nil {
		o.OnFailure = func(error) {}
	}
	if o.SegmentBytes < blockSize || o.SegmentBytes > maxSegmentBytes {
		return fmt.Errorf("wal: SegmentBytes is %d, but must be from %d to %d", o.SegmentBytes, blockSize, maxSegmentBytes)
	}
	return nil
}
