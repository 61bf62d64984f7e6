package fsutil

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const spaceRetryInterval = 100 * time.Millisecond

// IsDiskFull reports whether err is caused by a lack of disk space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// WithSpaceWaits returns a file system whose writes wait for space instead of failing, until ctx
// ends. Files of the category optional fail at once, so that their writer can free what it has written.
// A failed sync is never repeated, because it may have dropped the data.
func WithSpaceWaits(ctx context.Context, fs vfs.FS, optional vfs.DiskWriteCategory, logger *slog.Logger) vfs.FS {
	return &waitingFS{FS: fs, ctx: ctx, optional: optional, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}}
}

type waitingFS struct {
	vfs.FS
	ctx      context.Context
	optional vfs.DiskWriteCategory
	logger   *slog.Logger
	warnings rate.Sometimes
}

func (fs *waitingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *waitingFS) retryWhileFull(operation func() error) error {
	for {
		err := operation()
		if !IsDiskFull(err) || fs.ctx.Err() != nil {
			return err
		}
		fs.warnings.Do(func() { fs.logger.Error("the disk is full; storage waits for free space", "error", err) })
		time.Sleep(spaceRetryInterval)
	}
}

func (fs *waitingFS) MkdirAll(path string, mode os.FileMode) error {
	return fs.retryWhileFull(func() error { return fs.FS.MkdirAll(path, mode) })
}

func (fs *waitingFS) Rename(source, destination string) error {
	return fs.retryWhileFull(func() error { return fs.FS.Rename(source, destination) })
}

func (fs *waitingFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if category == fs.optional {
		return fs.FS.Create(path, category)
	}
	err = fs.retryWhileFull(func() error {
		file, err = fs.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return waitingFile{file, fs}, nil
}

type waitingFile struct {
	vfs.File
	fs *waitingFS
}

func (file waitingFile) Write(data []byte) (total int, err error) {
	err = file.fs.retryWhileFull(func() error {
		written, err := file.File.Write(data[total:])
		total += written
		return err
	})
	return total, err
}
