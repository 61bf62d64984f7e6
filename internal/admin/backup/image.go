package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// In a backup of tables, the files of a shard are the consecutive parts of one replica's image. Images differ
// between replicas, so each copy has a random name, and the shard's index decides which copy counts.

const (
	// imageFormatVersion is that of a manifest with HasImages.
	imageFormatVersion = 5
	imageFileBytes     = 32 << 20
	// An interruption loses the unfinished images, so few are copied at once, and each with several transfers.
	maxImageCopyCount = 4
	transfersPerImage = 4
)

// ImageReader passes the image of a shard to consume. token is from client.Snapshot.GetToken, and attempt counts the earlier failures.
// Its error matches client.ErrUnavailable if a repeat may succeed.
type ImageReader func(ctx context.Context, token []byte, shard, attempt int, consume func([]byte) error) error

// isImageFile is false for the files of the reconciliation log, which are never empty.
func (s *Snapshot) isImageFile(file dataFile) bool { return s.HasImages && file.RowCount == 0 }

// requireRows returns an error for a backup of tables.
func (s *Snapshot) requireRows() error {
	if s.HasImages {
		return fmt.Errorf("%s is a backup of tables, which only `plimsoll init --from-backup` can load; `undo`, and `restore` by itself, need a backup of rows", s.store)
	}
	return nil
}

// copyImage returns the files of the series' shard, and stores them unless another process has.
func (f *fileSeries) copyImage(ctx context.Context, source Source, progress *bulk.Progress) ([]dataFile, error) {
	indexName := f.namePrefix + "-image.json"
	if f.storedSizes[indexName] > 0 {
		files, err := f.readImageIndex(ctx, indexName)
		counts, _ := sumFiles(files)
		progress.AddSkipped(counts)
		return files, err
	}
	var firstFailureTime time.Time
	for attempt := 0; ; attempt++ {
		files, err := f.writeImage(ctx, source, attempt, progress)
		if err == nil {
			index, _ := json.Marshal(files) // Strings and numbers cannot fail.
			if err = f.store.Create(ctx, indexName, index); errors.Is(err, fs.ErrExist) {
				return f.readImageIndex(ctx, indexName)
			} else if err == nil {
				return files, nil
			}
		}
		// A replica cannot tell an expired snapshot from one that it has yet to reach.
		if _, readErr := source.Get(ctx, []byte{0}); errors.Is(readErr, client.ErrSnapshotExpired) {
			return nil, readErr
		}
		firstFailureTime = cmp.Or(firstFailureTime, time.Now())
		if err := source.WaitToRetry(ctx, err, time.Since(firstFailureTime)); err != nil {
			return nil, err
		}
	}
}

func (f *fileSeries) readImageIndex(ctx context.Context, name string) (files []dataFile, _ error) {
	data, err := io.ReadAll(objectstore.NewReader(ctx, f.store, name))
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(data, &files); err != nil {
		return nil, fmt.Errorf("%s is %w: %w", f.store.Join(name), objectstore.ErrDamaged, err)
	}
	return files, nil
}

func (f *fileSeries) writeImage(ctx context.Context, source Source, attempt int, progress *bulk.Progress) ([]dataFile, error) {
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(transfersPerImage)
	var started []*dataFile
	var open []byte
	var receivedBytes int64
	copyID := rand.Uint64()
	startUpload := func() {
		contents := open
		file := &dataFile{Name: fmt.Sprintf("%s-image-%016x-%06d", f.namePrefix, copyID, len(started)), Shard: f.shard, CompressedBytes: int64(len(contents))}
		started, open, file.ByteCount = append(started, file), nil, file.CompressedBytes
		uploads.Go(func() error {
			file.SHA256 = fmt.Sprintf("%x", sha256.Sum256(contents))
			return f.store.Create(uploadContext, file.Name, contents)
		})
	}
	err := source.ReadImage(uploadContext, source.GetToken(), f.shard, attempt, func(part []byte) error {
		if open == nil && len(started) > 0 {
			open = make([]byte, 0, imageFileBytes)
		}
		receivedBytes += int64(len(part))
		progress.Add(bulk.Counts{ByteCount: int64(len(part))})
		if open = append(open, part...); len(open) >= imageFileBytes {
			startUpload()
		}
		return source.Throttle(uploadContext)
	})
	if err == nil && len(open) > 0 {
		startUpload()
	}
	// A failed upload cancels the read.
	if err = cmp.Or(uploads.Wait(), err); err != nil {
		progress.Add(bulk.Counts{ByteCount: -receivedBytes})
		return nil, err
	}
	files := make([]dataFile, len(started))
	for index, file := range started {
		files[index] = *file
	}
	return files, nil
}

// readImageFile returns the checked contents of a part of an image.
func (s *Snapshot) readImageFile(ctx context.Context, file dataFile) ([]byte, error) {
	data, err := s.store.Read(ctx, file.Name, 0, file.CompressedBytes+1)
	if err != nil {
		return nil, err
	}
	if actual := fmt.Sprintf("%x", sha256.Sum256(data)); actual != file.SHA256 {
		return nil, fmt.Errorf("%s is %w: it has the SHA-256 %s, expected %s", s.store.Join(file.Name), objectstore.ErrDamaged, actual, file.SHA256)
	}
	return data, nil
}
