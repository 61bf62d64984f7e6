package backup

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Seed is the first rows of a new deployment: those of a base, and the header of an unfinished restore. Restore
// recognizes that header by its version, kv.SeedTimestamp, and does all of its work but the base. It implements seed.Source.
type Seed struct {
	state      *restoredState
	shardCount int
	progress   *bulk.Progress
}

// OpenSeed selects the state that Restore would load with options, for a deployment with shardCount shards.
func OpenSeed(ctx context.Context, store objectstore.Store, options RestoreOptions, shardCount int, progress *bulk.Progress) (*Seed, error) {
	// Each node is a part of the restore.
	options.Part = Part{1, 1}
	state, err := findRestoredState(ctx, store, options, nil)
	if err != nil {
		return nil, err
	}
	if err := state.checkRequest(ctx, options); err != nil {
		return nil, err
	}
	if options.To.IsZero() && state.hasLog() {
		return nil, fmt.Errorf("all nodes must start from the same state: pass --to, at most %s", changelog.Point{Time: state.Position.Time})
	}
	if state.Base.HasImages && shardCount != state.Base.ShardCount {
		return nil, fmt.Errorf("shard_count is %d, expected the backup's %d; another shard count needs a backup of rows", shardCount, state.Base.ShardCount)
	}
	if shardCount%state.Base.ShardCount != 0 {
		return nil, fmt.Errorf("shard_count is %d, expected a multiple of the backup's %d; `plimsoll restore` alone loads any shard count", shardCount, state.Base.ShardCount)
	}
	return &Seed{state, shardCount, progress}, state.Base.checkBeforeRestore(ctx)
}

// GetID identifies the rows.
func (s *Seed) GetID() uint64 {
	return xxhash.Sum64String(fmt.Sprint(s.state.getJobDefinition().Description, s.state.Base.SHA256))
}

// listFiles returns the files that may have rows of shard. A key's shard is its hash modulo the shard count.
func (s *Seed) listFiles(shard kv.ShardID) (files []dataFile) {
	for _, file := range s.state.Base.Files {
		if file.Shard == int(shard)%s.state.Base.ShardCount {
			files = append(files, file)
		}
	}
	return files
}

func (s *Seed) getSplitCount() int64 { return int64(s.shardCount / s.state.Base.ShardCount) }

// SelectShards sets the total of the progress, and returns the compressed size of the rows of shards.
func (s *Seed) SelectShards(shards []kv.ShardID) int64 {
	var files []dataFile
	for _, shard := range shards {
		files = append(files, s.listFiles(shard)...)
	}
	counts, compressedBytes := sumFiles(files)
	s.progress.SetTotalBytes(counts.ByteCount / s.getSplitCount())
	return compressedBytes / s.getSplitCount()
}

// HasImages reports whether the base is a backup of tables.
func (s *Seed) HasImages() bool { return s.state.Base.HasImages }

// ReadImage passes the image of shard to write, in order.
func (s *Seed) ReadImage(ctx context.Context, shard kv.ShardID, write func(data []byte) error) error {
	type download struct {
		data []byte
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []chan download
	for files := s.listFiles(shard); len(files)+len(pending) > 0; pending = pending[1:] {
		for ; len(files) > 0 && len(pending) < transfersPerImage; files = files[1:] {
			file, result := files[0], make(chan download, 1)
			pending = append(pending, result)
			go func() {
				data, err := s.state.Base.readImageFile(ctx, file)
				result <- download{data, err}
			}()
		}
		next := <-pending[0]
		if next.err != nil {
			return next.err
		}
		if err := write(next.data); err != nil {
			return err
		}
		s.progress.Add(bulk.Counts{ByteCount: int64(len(next.data))})
	}
	return nil
}

// ReadRows visits the rows of shard from start on, in key order, except those of an image.
func (s *Seed) ReadRows(ctx context.Context, shard kv.ShardID, start []byte, visit func(key, value []byte) error) error {
	// All shards share the progress, so it is not updated for each row.
	const reportedBytes = 1 << 20
	var counts bulk.Counts
	defer func() { s.progress.Add(counts) }()
	keys := recordfile.KeyRange{Start: start}
	for _, file := range s.listFiles(shard) {
		if s.HasImages() {
			break
		}
		if !s.state.Base.hasStreamFiles() && !keys.Overlaps(file.Bounds) {
			s.progress.AddSkipped(bulk.Counts{RowCount: file.RowCount / s.getSplitCount(), ByteCount: file.ByteCount / s.getSplitCount()})
			continue
		}
		err := s.state.Base.readFile(ctx, file, keys, func(record recordfile.Record) error {
			if s.getSplitCount() > 1 && kv.ShardOfKey(record.Key, s.shardCount) != shard {
				return nil
			}
			if counts = counts.Add(bulk.CountRow(record.Key, record.Payload)); counts.ByteCount >= reportedBytes {
				s.progress.Add(counts)
				counts = bulk.Counts{}
			}
			return visit(record.Key, record.Payload)
		})
		if err != nil {
			return err
		}
	}
	// A system key follows all rows of a backup.
	key, value := job.EncodeHeader(s.state.getJobDefinition())
	if kv.ShardOfKey(key, s.shardCount) != shard || bytes.Compare(key, start) < 0 {
		return nil
	}
	return visit(key, value)
}
