package diskbase

import (
	"bytes"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The measurements behind these values are in journal/storage-layout.md.
const (
	// compactionRunCount is the number of checkpoint tables that accumulate in L0
	// before they are merged. Each costs reads a Bloom filter probe. A shard adds up
	// to compactionRunSpread, so that shards with equal load compact at different times.
	compactionRunCount  = 14
	compactionRunSpread = 7
	// behindRunCount is the depth of L0 at which a shard's compactions get priority.
	behindRunCount = 28
	// stallRunCount is the depth of L0 at which batches wait for compactions.
	// Pebble itself never stalls an ingestion.
	stallRunCount = 48

	blockBytes = 8 << 10
	// Index blocks of the large levels are small because they often miss the cache.
	indexBlockBytes           = 16 << 10
	checkpointIndexBlockBytes = 128 << 10
	bloomBitsPerKey           = 10
	// tableBytesPerFilterByte estimates filter size for rows of about 256 bytes.
	tableBytesPerFilterByte = 100
	tableBytes              = 64 << 20
	// Every compaction of L0 rewrites the whole level below it, since checkpoints span all keys.
	// baseLevelBytes bounds that level. Its small tables let Pebble move down only what is in
	// excess, and first the key ranges that overlap the least.
	baseLevelBytes      = 64 << 20
	baseLevelTableBytes = 4 << 20
	// syncIntervalBytes spreads the writeback of a table, so that its final fsync
	// does not delay the log's.
	syncIntervalBytes = 512 << 10
)

func (engine *Engine) newPebbleOptions(shard kv.ShardID, scheduler pebble.CompactionScheduler) *pebble.Options {
	scale := engine.environment.ScaleSize
	options := &pebble.Options{
		FS:     yieldingFS{manifestSyncingFS{engine.environment.FS}, &engine.levelsReadCount},
		Logger: pebbleLogger{engine.options.Logger.With("shard", shard), engine},
		Merger: sumMerger,
		// This format has row tables. The columnar writer passes every block to another
		// goroutine, and each later format adds fsyncs to the creation of a database.
		FormatMajorVersion: pebble.FormatFlushableIngest,
		DisableWAL:         true,
		// The memtable stays empty, but its size is reserved in the block cache.
		MemTableSize: 16 << 10,
		BytesPerSync: syncIntervalBytes,
		// Pebble compacts at half of this depth.
		L0CompactionThreshold: 2 * (compactionRunCount + int(shard)%compactionRunSpread),
		L0StopWritesThreshold: 4 * stallRunCount,
		LBaseMaxBytes:         scale(baseLevelBytes),
		// The manifest is replayed at startup.
		MaxManifestFileSize: 1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: engine.reportFailure,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { engine.reportFailure(info.Details) },
		},
	}
	options.Experimental.CompactionScheduler = scheduler
	// Pebble's default hands a scan to the kernel's read-ahead, which may be many MiB.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	options.Experimental.SpanPolicyFunc = splitBeforeMarker
	// Reads must not trigger rewrites: the row cache absorbs repeated reads.
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.TargetFileSizes[level] = scale(tableBytes)
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      blockBytes,
			IndexBlockSize: indexBlockBytes,
			FilterPolicy:   bloom.FilterPolicy(bloomBitsPerKey),
			Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
		}
	}
	// These indexes count from the level below L0, whichever that is.
	options.TargetFileSizes[1], options.TargetFileSizes[2] = scale(baseLevelTableBytes), scale(4*baseLevelTableBytes)
	options.Levels[0].IndexBlockSize = checkpointIndexBlockBytes
	options.EnsureDefaults()
	return options
}

// splitBeforeMarker keeps a compaction's last table of rows from spanning all higher keys.
func splitBeforeMarker(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if bytes.Compare(startKey, markerKey) < 0 {
		endKey = markerKey
	}
	return policy, endKey, nil
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct {
	logger *slog.Logger
	engine *Engine
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when it cannot write its manifest.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	l.engine.reportFailure(err)
	panic(err)
}
