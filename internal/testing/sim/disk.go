package sim

import (
	"cmp"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

const (
	// compactionChance is the probability that a sync also deletes the released entries.
	compactionChance  = 0.05
	writeBlockBytes   = 512
	stallPollInterval = 50 * time.Millisecond
	// defaultSpareBytes is far more than a run writes.
	defaultSpareBytes = 1 << 40
)

// disk is a node's log and bases. It implements wal.Log, and syncs after a delay.
type disk struct {
	*memlog.Log
	machine *machine
	engine  *membase.Engine
	// lineage is nil before the first sync, and in a copy.
	lineage *diskLineage

	isSyncing     bool
	syncStartTime time.Duration
	isDetached    bool
	// queuedBytes is the size of the entries that no sync has begun to write.
	queuedBytes int
}

func newDisk(m *machine) *disk {
	d := &disk{Log: memlog.New(), machine: m, engine: membase.NewEngine()}
	d.engine.KeyListLimit = m.sim.scenario.keyListLimit
	return d
}

func (d *disk) drawLatency() time.Duration {
	latency := d.machine.sim.scenario.syncLatency + d.machine.extraDiskLatency
	return d.machine.sim.drawDuration(latency/2, latency)
}

// Append implements wal.Log.
func (d *disk) Append(batch wal.Batch, done func()) {
	for _, update := range batch.Updates {
		d.machine.sim.observeAppend(d, update)
		for _, entry := range update.Entries {
			d.queuedBytes += len(entry.Data)
		}
	}
	if d.Log.Append(batch, done); batch.IsDeferrable {
		d.machine.sim.schedule(wal.MaxDeferral, d.startSync)
	} else {
		d.startSync()
	}
}

// GetStats implements wal.Log.
func (d *disk) GetStats() wal.Stats {
	stats := d.Log.GetStats()
	stats.SpareBytes = cmp.Or(stats.SpareBytes, defaultSpareBytes)
	if d.isSyncing {
		stats.SyncStall = d.machine.sim.now - d.syncStartTime
	}
	return stats
}

// startSync makes the batches that are queued now durable later.
func (d *disk) startSync() {
	count := d.PendingCount()
	if d.isSyncing || d.isDetached || count == 0 {
		return
	}
	d.isSyncing, d.syncStartTime = true, d.machine.sim.now
	byteCount := d.queuedBytes
	d.queuedBytes = 0
	d.writeBytes(byteCount, func() {
		if d.isDetached {
			return
		}
		d.SyncFirst(count)
		d.machine.sim.checkCommittedEntries(d.machine)
		if !d.machine.retainsLog && d.machine.sim.drawChance(compactionChance) {
			d.Compact()
		}
		d.isSyncing = false
		d.startSync()
	})
}

// writeBytes calls done when byteCount bytes are durable. It writes them in blocks, so that a write does not outlast a bandwidth cap.
func (d *disk) writeBytes(byteCount int, done func()) {
	s, timePerByte := d.machine.sim, d.machine.diskTimePerByte
	if timePerByte == 0 || byteCount == 0 {
		d.machine.scheduleDiskOperation(d.drawLatency(), done)
		return
	}
	blockBytes := min(byteCount, writeBlockBytes)
	s.schedule(time.Duration(blockBytes)*timePerByte, func() { d.writeBytes(byteCount-blockBytes, done) })
}

// scheduleDiskOperation calls done after latency, or once the disk is no longer stalled.
func (m *machine) scheduleDiskOperation(latency time.Duration, done func()) {
	m.sim.schedule(latency, func() {
		if m.isDiskStalled {
			m.scheduleDiskOperation(stallPollInterval, done)
		} else {
			done()
		}
	})
}

// appendDurably is for a disk whose node is down.
func (d *disk) appendDurably(batch wal.Batch) {
	d.Log.Append(batch, nil)
	d.Sync()
}

// crash returns the disk that a restart finds: it has a random prefix of the unsynced batches.
func (d *disk) crash() *disk {
	d.isDetached = true
	d.SyncFirst(d.machine.sim.random.IntN(d.PendingCount() + 1))
	return d.passLineage(d.clone())
}

// clone returns a copy of the durable state.
func (d *disk) clone() *disk {
	return &disk{Log: d.Clone(), machine: d.machine, engine: d.engine.Clone()}
}
