package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// concurrentFileCount bounds the files that are written, verified or searched at once.
const concurrentFileCount = 8

// Snapshot is a stored copy of all rows at one timestamp.
type Snapshot struct {
	manifest
	store objectstore.Store
	// namePrefix starts the names of the files that write stores.
	namePrefix string
	// isChecked marks the files that an interrupted checkContents has read.
	isChecked []bool
	// damage is what checkFileSizes or checkContents has found.
	damage error
}

func newRowRecord(key, value []byte) recordfile.Record {
	return recordfile.Record{Mutation: kv.Mutation{Kind: kv.Put, Key: key, Payload: value}}
}

// readFile passes the rows that filter selects to consume, which must not retain their slices.
func (s *Snapshot) readFile(ctx context.Context, file dataFile, filter recordfile.Filter, consume func(recordfile.Record) error) error {
	if s.isImageFile(file) {
		return s.requireRows()
	}
	if s.hasStreamFiles() {
		return s.readStreamFile(ctx, file, filter, consume)
	}
	if !filter.Overlaps(file.Bounds) {
		return nil
	}
	reader, err := recordfile.Open(ctx, s.store, file.Name)
	if err != nil {
		return err
	}
	if reader.Checksum() != file.SHA256 {
		return fmt.Errorf("%s is %w: its header has the SHA-256 %s, expected %s", s.store.Join(file.Name), recordfile.ErrDamaged, reader.Checksum(), file.SHA256)
	}
	return reader.Read(ctx, filter, consume)
}

// checkFileSizes finds missing and truncated files without reading any.
func (s *Snapshot) checkFileSizes(ctx context.Context) error {
	sizes, err := listSizes(ctx, s.store)
	if err != nil {
		return err
	}
	for _, file := range slices.Concat(s.Files, s.ReconciliationFiles) {
		if sizes[file.Name] != file.CompressedBytes {
			s.damage = fmt.Errorf("%s is damaged or missing: it has %d bytes, expected %d", s.store.Join(file.Name), sizes[file.Name], file.CompressedBytes)
			return s.damage
		}
	}
	return nil
}

// verifyFiles reads every file.
func (s *Snapshot) verifyFiles(ctx context.Context, progress *bulk.Progress) error {
	files := slices.Concat(s.Files, s.ReconciliationFiles)
	return runConcurrently(ctx, len(files), concurrentFileCount, func(ctx context.Context, index int) error {
		defer progress.Add(files[index].Counts)
		return s.verifyFile(ctx, files[index])
	})
}

func (s *Snapshot) verifyFile(ctx context.Context, file dataFile) error {
	if s.isImageFile(file) {
		_, err := s.readImageFile(ctx, file)
		return err
	}
	return s.readFile(ctx, file, recordfile.KeyRange{}, func(recordfile.Record) error { return nil })
}

// checkContents is verifyFiles, but continues where its last call has failed, and does not read a snapshot again that it has found damaged.
// It calls poll before each file, from any goroutine, and stops if that fails.
func (s *Snapshot) checkContents(ctx context.Context, poll func() error) error {
	if s.damage != nil {
		return s.damage
	}
	files := slices.Concat(s.Files, s.ReconciliationFiles)
	if s.isChecked == nil {
		s.isChecked = make([]bool, len(files))
	}
	err := runConcurrently(ctx, len(files), concurrentFileCount, func(ctx context.Context, index int) (err error) {
		if !s.isChecked[index] {
			if err = poll(); err == nil {
				err = s.verifyFile(ctx, files[index])
			}
			s.isChecked[index] = err == nil
		}
		return err
	})
	if errors.Is(err, recordfile.ErrDamaged) {
		s.damage = err
	} else if err == nil {
		s.isChecked = nil
	}
	return err
}

// IsKnownDamaged reports whether Archive.Prune has found a damaged file in the snapshot.
func (s *Snapshot) IsKnownDamaged() bool { return s.damage != nil }

// runConcurrently calls process with each index below count, at most limit at a time, and stops at the first error.
func runConcurrently(ctx context.Context, count, limit int, process func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return process(ctx, index)
		})
	}
	return group.Wait()
}
