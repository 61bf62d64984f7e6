package workload

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// loadBatchRows is the row count of one bulk load transaction.
	loadBatchRows = 500
	// loadRowBytes is the usual size of a loaded key and value.
	loadRowBytes = 320
	// minLoadBatchCount keeps a cluster with few shards busy.
	minLoadBatchCount = 16
)

// loadsPerCore is the number of shards that are loaded at once, per core.
const loadsPerCore = 4

// Load writes the initial rows of the shards that belong to the generator of
// history, in one-shard transactions. It adds its progress to rowCount.
func (w *Workload) Load(ctx context.Context, history *History, rowCount *atomic.Uint64) error {
	idsByShard := make([][]uint32, w.shardCount)
	for id := range max(w.shipmentCount, w.accounts.count()) {
		shard := shardOfID(id, w.shardCount)
		idsByShard[shard] = append(idsByShard[shard], uint32(id))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadsPerCore * runtime.GOMAXPROCS(0))
	for shard := int(history.generatorIndex); shard < w.shardCount; shard += int(history.generatorCount) {
		group.Go(func() error {
			if err := w.loadShard(ctx, shard, idsByShard[shard], rowCount); err != nil {
				return fmt.Errorf("load shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// countInitialRows returns the number of rows of rowTable that Load writes. Their IDs start at zero.
func (w *Workload) countInitialRows(rowTable table) uint64 {
	return [tableCount]uint64{accountTable: w.accounts.count(), shipmentTable: w.shipmentCount, invoiceTable: w.invoiceCount}[rowTable]
}

// loadShard writes the initial rows that have one of ids, which is sorted.
func (w *Workload) loadShard(ctx context.Context, shard int, ids []uint32, rowCount *atomic.Uint64) error {
	namespace := kv.PrefixRange(w.keys.namespacePrefix)
	existing, err := w.store.Scan(ctx, ScanRequest{Start: namespace.Start, End: namespace.End, Shard: shard, Limit: 1})
	if err != nil {
		return err
	}
	if len(existing) > 0 {
		return fmt.Errorf("the namespace already holds key %q; choose another namespace", existing[0].Key)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(minLoadBatchCount/w.shardCount, 1))
	// In key order, the rows need no compaction.
	for _, rowTable := range []table{accountTable, invoiceTable, shipmentTable} {
		idCount, _ := slices.BinarySearch(ids, uint32(w.countInitialRows(rowTable)))
		for batch := range slices.Chunk(ids[:idCount], loadBatchRows) {
			if groupContext.Err() != nil {
				return cmp.Or(group.Wait(), ctx.Err())
			}
			group.Go(func() error { return w.loadBatch(groupContext, rowTable, batch, rowCount) })
		}
	}
	return group.Wait()
}

func (w *Workload) loadBatch(ctx context.Context, rowTable table, ids []uint32, rowCount *atomic.Uint64) error {
	rows, buffer := make([]client.Row, 0, len(ids)), make([]byte, 0, len(ids)*loadRowBytes)
	for _, id := range ids {
		row, keyStart := rowID{table: rowTable, id: uint64(id)}, len(buffer)
		buffer = w.keys.appendKey(buffer, row)
		valueStart := len(buffer)
		buffer = w.appendInitialValue(buffer, row)
		rows = append(rows, client.Row{Key: buffer[keyStart:valueStart], Value: buffer[valueStart:]})
	}
	if _, err := w.store.PutRows(ctx, rows); err != nil {
		return err
	}
	w.committedBytes.Add(int64(len(buffer)))
	rowCount.Add(uint64(len(ids)))
	return nil
}

func (w *Workload) appendInitialValue(buffer []byte, row rowID) []byte {
	if row.table == accountTable {
		return append(buffer, '0')
	}
	return w.appendValue(buffer, row, revision{})
}
