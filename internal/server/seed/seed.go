// Package seed writes the first rows of a node's replicas straight into their tables, before the deployment first starts.
//
// Invariant: every replica of a shard, in both sites, starts with the same rows at kv.SeedTimestamp, or receives them
// by a row diff. Nodes compare Source.GetID in their handshakes, and the ID is also the shard's first incarnation.
package seed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
)

const (
	// A shard waits for each read of the store and each write, so a core serves several.
	shardsPerCore = 2
	// An interruption loses the unfinished images, so few are written at once.
	maxImageCount = 4
	// A shard commits its rows in pieces, which bounds the work that an interruption loses. A piece is a share of the rows before it.
	minPieceBytes     = 256 << 20
	maxPieceBytes     = 8 << 30
	pieceShareDivisor = 4
	// tableSpacePercent relates the tables to the estimate of a Source, whose compression is stronger.
	tableSpacePercent = 130
)

// Source provides the rows of each shard. It is safe for concurrent use.
type Source interface {
	// GetID is equal for two sources only if their rows are.
	GetID() uint64
	// SelectShards precedes ReadRows. It returns the approximate compressed size of the rows of shards.
	SelectShards(shards []kv.ShardID) int64
	// HasImages reports whether the rows of a shard are those of ReadImage, and then those of ReadRows.
	HasImages() bool
	ReadImage(ctx context.Context, shard kv.ShardID, write func(data []byte) error) error
	// ReadRows visits the rows of shard from start on, in key order. A row is valid only during the call.
	ReadRows(ctx context.Context, shard kv.ShardID, start []byte, visit func(key, value []byte) error) error
}

// Options describes the replicas of one node.
type Options struct {
	// Directory is that of a diskbase.Engine. It may hold the result of an interrupted call with the same options.
	Directory string
	Node      kv.NodeID
	// State is the first state of the node's site.
	State       *wire.SiteState
	PrimarySite string
	// Gate is that of the data directory.
	Gate *version.Gate
}

// WriteReplicas creates the base of each shard that options.State places on the node.
func WriteReplicas(ctx context.Context, source Source, options Options) (err error) {
	var shards []kv.ShardID
	for shard, placed := range options.State.Shards {
		if slices.Contains(placed.Nodes, uint32(options.Node)) {
			shards = append(shards, kv.ShardID(shard))
		}
	}
	engine, err := diskbase.Open(options.Directory, diskbase.Options{Gate: options.Gate, Logger: slog.New(slog.DiscardHandler), UsesSeveralCores: len(shards) < runtime.GOMAXPROCS(0)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	basesByShard := map[kv.ShardID]storage.Base{}
	for _, shard := range shards {
		base, err := openUnfinishedBase(engine, shard, source.HasImages())
		if err != nil {
			return err
		}
		if base != nil {
			basesByShard[shard] = base
		}
	}
	shards = slices.Sorted(maps.Keys(basesByShard))
	tableBytes, concurrency := source.SelectShards(shards), maxImageCount
	if !source.HasImages() {
		tableBytes, concurrency = tableBytes*tableSpacePercent/100, shardsPerCore*runtime.GOMAXPROCS(0)
	}
	if err := checkSpace(options.Directory, tableBytes-int64(engine.GetStats().TableBytes)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, shard := range shards {
		group.Go(func() error {
			rowsID := xxhash.Sum64String(fmt.Sprint(source.GetID(), " ", shard)) | 1
			position := multiraft.NewInitialPosition(placement.ToNodeIDs(options.State.Shards[shard].Nodes))
			checkpoint := shardstate.EncodeSeedCheckpoint(rowsID, options.PrimarySite, options.State.Mode, position)
			if err := writeReplica(ctx, source, shard, basesByShard[shard], checkpoint); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return basesByShard[shard].Close()
		})
	}
	return group.Wait()
}

// openUnfinishedBase returns nil if shard has all of its rows. It empties a base with a part of an image.
func openUnfinishedBase(engine storage.Engine, shard kv.ShardID, hasImages bool) (storage.Base, error) {
	base, err := engine.OpenBase(shard)
	if err != nil {
		return nil, err
	}
	view, err := base.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if view.Timestamp() == kv.SeedTimestamp {
		return nil, base.Close()
	}
	if !hasImages || view.EstimateBytes() == 0 {
		return base, nil
	}
	if err := engine.DestroyBase(shard); err != nil {
		return nil, err
	}
	return engine.OpenBase(shard)
}

func checkSpace(directory string, requiredBytes int64) error {
	usage, err := vfs.Default.GetDiskUsage(directory)
	if err == nil && int64(usage.AvailBytes) < requiredBytes {
		return fmt.Errorf("the node's shards need about %.1f GB more, and the disk of %s has %.1f GB free", float64(requiredBytes)/1e9, directory, float64(usage.AvailBytes)/1e9)
	}
	return err
}

// replicaWriter appends rows to a base. The base has the timestamp zero until its last piece.
type replicaWriter struct {
	base  storage.Base
	batch storage.Batch
	// storedBytes describes the earlier pieces, and pieceBytes the batch.
	storedBytes, pieceBytes int64
}

func writeReplica(ctx context.Context, source Source, shard kv.ShardID, base storage.Base, checkpoint storage.Meta) (err error) {
	if caching, isCaching := base.(storage.CachingBase); isCaching {
		caching.SetServesReads(false)
	}
	if source.HasImages() {
		if err := base.(storage.SeedTarget).WriteSeedImage(func(write func([]byte) error) error { return source.ReadImage(ctx, shard, write) }); err != nil {
			return err
		}
	}
	w := replicaWriter{base: base}
	start, err := w.findNextKey()
	if err != nil {
		return err
	}
	if w.batch, err = base.NewBatch(false); err != nil {
		return err
	}
	defer func() { w.batch.Abort() }()
	if err := source.ReadRows(ctx, shard, start, w.appendRow); err != nil {
		return err
	}
	return w.batch.Commit(kv.SeedTimestamp, []storage.Meta{checkpoint})
}

// findNextKey returns the lowest key above those of the base.
func (w *replicaWriter) findNextKey() (next []byte, _ error) {
	view, err := w.base.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	w.storedBytes = view.EstimateBytes()
	err = view.ScanReverse(kv.Range{}, func(row kv.Row) bool {
		next = kv.GetSuccessor(row.Key)
		return false
	})
	return next, err
}

func (w *replicaWriter) appendRow(key, value []byte) error {
	if err := w.batch.Append(storage.Change{Kind: kv.Put, Key: key, Value: value, Version: kv.SeedTimestamp}); err != nil {
		return err
	}
	if w.pieceBytes += int64(len(key) + len(value)); w.pieceBytes < min(max(w.storedBytes/pieceShareDivisor, minPieceBytes), maxPieceBytes) {
		return nil
	}
	if err := w.batch.Commit(0, nil); err != nil {
		return err
	}
	next, err := w.base.NewBatch(false)
	if err == nil {
		w.batch, w.storedBytes, w.pieceBytes = next, w.storedBytes+w.pieceBytes, 0
	}
	return err
}
