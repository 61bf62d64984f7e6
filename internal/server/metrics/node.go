package metrics

import (
	"fmt"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func (s scrape) collectGateway(stats *gateway.Stats) {
	for shards, count := range map[string]uint64{"one": stats.OneShardCommitCount.Load(), "several": stats.CrossShardCommitCount.Load()} {
		s.addCounter("commits_total", "Commits that this node coordinated and acknowledged.", float64(count), "shards", shards)
	}
	s.addCounter("reads_total", "Successful Get and Scan requests.", float64(stats.ReadCount.Load()))
	for code := pb.Error_CONFLICT; int(code) < len(stats.ErrorCounts); code++ {
		if code == pb.Error_UNAUTHENTICATED {
			// Such a request never reaches the gateway.
			continue
		}
		s.addCounter("request_errors_total", "Requests that failed.", float64(stats.ErrorCounts[code].Load()), "code", strings.ToLower(code.String()))
	}
	for cause, count := range map[string]uint64{
		"lag": stats.LagRefusalCount.Load(), "backlog": stats.BacklogRefusalCount.Load(), "overload": stats.OverloadRefusalCount.Load(),
		"shard": stats.ShardRefusalCount.Load(), "disk": stats.DiskRefusalCount.Load(),
	} {
		s.addCounter("throttled_requests_total", "Requests that admission control refused.", float64(count), "cause", cause)
	}
	s.addCounter("prepare_window_waits_total", "Waits of commits for a full prepare window.", float64(stats.WindowWaitCount.Load()))
	s.addCounter("resolutions_total", "Transactions decided by resolution.", float64(stats.ResolutionCount.Load()))
	s.addGauge("in_flight_requests", "Requests that await a response.", float64(stats.InFlightCount.Load()))
	s.addGauge("in_flight_request_bytes", "Size of the requests that await a response.", float64(stats.InFlightBytes.Load()))
	s.addGauge("slowed_shards", "Shards whose standby backlog limits their write rate.", float64(stats.SlowedShardCount.Load()))
	s.addHistogram("commit_duration_seconds", "Time in the gateway of successful commits.", &stats.CommitLatency)
	s.addHistogram("read_duration_seconds", "Time in the gateway of successful reads.", &stats.ReadLatency)
}

func (s scrape) collectShards(stats *shard.Stats) {
	s.addGauge("replicas", "Shard replicas on this node.", float64(stats.ReplicaCount.Load()))
	s.addGauge("leaders", "Shards that this node leads.", float64(stats.LeaderCount.Load()))
	s.addGauge("indexed_replicas", "Replicas that can serve reads at once: leaders and their successors.", float64(stats.IndexedCount.Load()))
	s.addGauge("in_doubt_transactions", "Prepared transactions without a decision, in the shards that this node leads.", float64(stats.InDoubtCount.Load()))
	s.addGauge("delta_bytes", "Memory for commits above the checkpoint.", float64(stats.DeltaBytes.Load()))
	s.addGauge("delta_limit_bytes", "The value of delta_bytes at which writes are refused.", float64(stats.DeltaLimitBytes.Load()))
	s.addGauge("outcome_bytes", "Memory for the outcomes of transactions above the GC threshold.", float64(stats.OutcomeBytes.Load()))
	s.addGauge("row_cache_bytes", "Memory for rows read from disk.", float64(stats.RowCacheBytes.Load()))
	s.addGauge("retained_bytes", "Memory for lost commits that are not yet merged, and for moved replicas that serve pinned snapshots.", float64(stats.RetainedBytes.Load()))
	s.addGauge("outage_log_bytes", "Disk space of the logs that the node keeps for the shards of dead standby nodes.", float64(stats.OutageLogBytes.Load()))
	s.addGauge("backlog_bytes", "Memory for change batches that are not yet confirmed or applied.", float64(stats.BacklogBytes.Load()))
	s.addCounter("elections_total", "Shard elections that this node won.", float64(stats.ElectionCount.Load()))
	s.addCounter("shed_leaderships_total", "Leaderships that this node handed to a less busy follower.", float64(stats.ShedCount.Load()))
	s.addCounter("checkpoints_total", "Checkpoints written.", float64(stats.CheckpointCount.Load()))
	s.addCounter("catch_up_bytes_total", "Bytes transferred to catch replicas up.", float64(stats.CatchUpBytes.Load()))
}

func (s scrape) collectLog(stats wal.Stats) {
	s.addCounter("log_syncs_total", "Synced writes to the write-ahead log.", float64(stats.SyncCount))
	s.addCounter("log_written_bytes_total", "Bytes written to the write-ahead log.", float64(stats.BytesWritten))
	s.addGauge("log_disk_bytes", "Size of the write-ahead log.", float64(stats.DiskBytes))
	s.addGauge("log_pending_bytes", "Bytes that wait to be synced.", float64(stats.PendingBytes))
	s.addGauge("log_sync_stall_seconds", "How long the write in progress has been running.", stats.SyncStall.Seconds())
	s.addGauge("disk_free_bytes", "Free space of the data directory's file system.", float64(stats.FreeBytes))
	s.addFlag("disk_space_low", "1 while writes are refused for lack of disk space.", stats.LowSpace)
}

func (s scrape) collectEngine(stats diskbase.Stats) {
	s.addGauge("base_disk_bytes", "Size of the tables and changed-key lists.", float64(stats.TableBytes+stats.KeyListBytes))
	s.addCounter("base_written_bytes_total", "Bytes written by checkpoints and compactions.", float64(stats.WrittenBytes))
	s.addGauge("base_compaction_debt_bytes", "Estimated compaction work that is due.", float64(stats.CompactionDebtBytes))
	s.addGauge("base_read_amplification", "Highest number of sorted runs in one shard.", float64(stats.MaxReadAmplification))
	s.addCounter("block_cache_hits_total", "Block reads served from memory.", float64(stats.CacheHits))
	s.addCounter("block_cache_misses_total", "Block reads passed to the file system.", float64(stats.CacheMisses))
	s.addCounter("base_disk_reads_total", "Reads of tables.", float64(stats.DiskReadCount))
	s.addCounter("base_disk_read_bytes_total", "Bytes read from tables.", float64(stats.DiskReadBytes))
	s.addFlag("base_direct_reads", "1 once reads of tables bypass the page cache.", stats.BypassesPageCache)
	s.addCounter("base_compacted_bytes_total", "Bytes written by compactions.", float64(stats.CompactedBytes))
	s.addGauge("base_upper_run_bytes", "Size of the runs that have yet to be merged with the oldest ones.", float64(stats.UpperRunBytes))
	s.addGauge("base_unmigrated_bytes", "Size of the tables that have the format of deployment version 1.", float64(stats.UnmigratedBytes))
	for part, byteCount := range map[string]int64{"indexes": stats.IndexBytes, "filters": stats.FilterBytes, "blocks": stats.BlockCacheBytes} {
		s.addGauge("base_memory_bytes", "Memory that holds parts of tables.", float64(byteCount), "part", part)
	}
}

func (s scrape) collectTransport(source *transport.Transport) {
	for lane, name := range map[wire.Lane]string{wire.ControlLane: "control", wire.DataLane: "data", wire.BulkLane: "bulk"} {
		stats := source.GetStats(lane)
		s.addCounter("peer_sent_bytes_total", "Bytes sent to other nodes.", float64(stats.SentBytes.Load()), "lane", name)
		s.addCounter("peer_received_bytes_total", "Bytes received from other nodes.", float64(stats.ReceivedBytes.Load()), "lane", name)
		s.addCounter("peer_dropped_bytes_total", "Bytes discarded for a full queue or a failed connection.", float64(stats.DroppedBytes.Load()), "lane", name)
		s.addCounter("peer_writes_total", "Socket writes to other nodes.", float64(stats.WriteCount.Load()), "lane", name)
		s.addCounter("peer_connections_total", "Connections established to other nodes.", float64(stats.DialCount.Load()), "lane", name)
	}
}

func (s scrape) collectLoops(runtime *eventloop.Runtime) {
	s.addGauge("loop_batch_interval_seconds", "Minimum time between the batches of a worker.", runtime.GetFlushIntervals().Batch.Seconds())
	s.addGauge("flush_interval_seconds", "Minimum time between the writes to one connection.", runtime.GetFlushIntervals().Write.Seconds())
	for id := range actor.ID(runtime.CountLoops()) {
		stats, name := &runtime.GetLoop(id).Stats, formatActorName(id)
		s.addCounter("loop_busy_seconds_total", "Time that an event loop spent on events.", runtime.GetLoop(id).GetBusyTime().Seconds(), "actor", name)
		s.addCounter("loop_batches_total", "Batches of events that a loop handled.", float64(stats.BatchCount.Load()), "actor", name)
		s.addCounter("loop_events_total", "Events that a loop handled.", float64(stats.EventCount.Load()), "actor", name)
	}
}

func formatActorName(id actor.ID) string {
	switch id {
	case actor.Gateway:
		return "gateway"
	case actor.Agent:
		return "agent"
	}
	return fmt.Sprintf("worker-%d", id-actor.FirstWorker)
}
