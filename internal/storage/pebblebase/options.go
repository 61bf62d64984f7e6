package pebblebase

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// The measurements behind these values are in journal/storage-layout.md.
const (
	// compactionRunCount is the number of checkpoint tables that accumulate in L0
	// before they are merged. Each costs reads a Bloom filter probe.
	compactionRunCount = 12
	// stallRunCount is the depth of L0 at which batches wait for compactions.
	// Pebble itself never stalls an ingestion.
	stallRunCount = 4 * compactionRunCount

	blockBytes      = 4 << 10
	bloomBitsPerKey = 10
	tableBytes      = 64 << 20
	// syncIntervalBytes spreads the writeback of a table, so that its final fsync
	// does not delay the log's.
	syncIntervalBytes = 512 << 10
)

func (engine *Engine) newPebbleOptions(logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                 engine.options.FS,
		Cache:              engine.cache,
		FileCache:          engine.fileCache,
		Logger:             pebbleLogger{logger, engine},
		Merger:             sumMerger,
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// The memtable stays empty, but its size is reserved in the block cache.
		MemTableSize: 16 << 10,
		BytesPerSync: syncIntervalBytes,
		// Pebble compacts at half of this depth.
		L0CompactionThreshold: 2 * compactionRunCount,
		L0StopWritesThreshold: 4 * stallRunCount,
		LBaseMaxBytes:         128 << 20,
		// The manifest is replayed at startup.
		MaxManifestFileSize: 1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: engine.reportFailure,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { engine.reportFailure(info.Details) },
			CompactionEnd: func(info pebble.CompactionInfo) {
				if info.Reason != "move" {
					for _, table := range info.Output.Tables {
						engine.writtenBytes.Add(table.Size)
					}
				}
			},
		},
	}
	options.Experimental.CompactionScheduler = engine.scheduler.newClient()
	// Reads must not trigger rewrites: the row cache absorbs repeated reads.
	options.Experimental.ReadSamplingMultiplier = -1
	for level := range options.Levels {
		options.TargetFileSizes[level] = tableBytes
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      blockBytes,
			IndexBlockSize: 256 << 10,
			FilterPolicy:   bloom.FilterPolicy(bloomBitsPerKey),
			Compression:    func() *sstable.CompressionProfile { return sstable.MinLZCompression },
		}
	}
	options.EnsureDefaults()
	return options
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
