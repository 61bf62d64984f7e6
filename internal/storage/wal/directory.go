package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestName  = "MANIFEST"
	reserveName   = "RESERVE"
	lockName      = "LOCK"
	segmentSuffix = ".wal"

	writeCategory = vfs.WriteCategoryUnspecified
)

// logDirectory is the directory that holds the files of one log.
type logDirectory struct {
	fs   vfs.FS
	path string
}

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%016d%s", sequence, segmentSuffix)
}

func (d logDirectory) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d logDirectory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(wrapSyncError(d.path, file.Sync()), file.Close())
}

// remove deletes the file name, if it exists.
func (d logDirectory) remove(name string) error {
	if err := d.fs.Remove(d.joinPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// listSegments returns the sequence numbers of all segment files, ascending.
func (d logDirectory) listSegments() ([]uint64, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var sequences []uint64
	for _, name := range names {
		sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err == nil && name == formatSegmentName(sequence) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

// sampleUsage returns the size and free space of the file system. One that cannot
// report them, such as an in-memory one, counts as unlimited.
func (d logDirectory) sampleUsage() vfs.DiskUsage {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil {
		return vfs.DiskUsage{AvailBytes: math.MaxInt64, TotalBytes: math.MaxInt64}
	}
	return usage
}

// syncError is a failed fsync. It hides its cause from errors.Is, so that it is
// never retried as a full disk: the kernel may have discarded the dirty pages.
type syncError struct {
	path  string
	cause error
}

func (e *syncError) Error() string { return fmt.Sprintf("wal: sync %s: %v", e.path, e.cause) }

func wrapSyncError(path string, err error) error {
	if err == nil {
		return nil
	}
	return &syncError{path: path, cause: err}
}

// writeDurably writes data at offset and syncs it. If a signal interrupts the sync, it
// repeats the write too, so that the result does not depend on what became of the dirty pages.
func writeDurably(file vfs.File, path string, data []byte, offset int64) error {
	for {
		if _, err := file.WriteAt(data, offset); err != nil {
			return fmt.Errorf("wal: write %d bytes at offset %d of %s: %w", len(data), offset, path, err)
		}
		if err := file.SyncData(); !errors.Is(err, syscall.EINTR) {
			return wrapSyncError(path, err)
		}
	}
}

// retryInterrupted repeats a system call that a signal has interrupted. Only package os does that by itself.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// allocateFile reserves size bytes for file, where the file system supports that.
func allocateFile(file vfs.File, size int64) error {
	if err := retryInterrupted(func() error { return file.Preallocate(0, size) }); err != nil {
		if errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		return err
	}
	// Preallocate keeps the file size, which every write would then have to update.
	info, err := file.Stat()
	if err != nil || info.Size() >= size || file.Fd() == vfs.InvalidFd {
		return err
	}
	return retryInterrupted(func() error { return extendFile(file.Fd(), size) })
}

// fileIdentity tells a file from a copy of it. It is zero where it is unknown.
type fileIdentity struct {
	Inode     uint64
	BirthTime int64
}
