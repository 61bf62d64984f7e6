package client

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A paused, partitioned or powered-off node produces no error, so the client
// detects silence. It counts ticks instead of reading a clock, so that a pause
// of the client's own process is not attributed to the nodes.
const (
	// probeAfterTicks of silence with pending calls trigger a probe.
	probeAfterTicks = 2
	// probeTimeoutTicks of silence after a probe end the connection.
	probeTimeoutTicks = 9
	// handshakeTimeoutTicks replaces probeTimeoutTicks for the first probe.
	handshakeTimeoutTicks = uint64(timing.ClientDialTimeout / timing.ClientTickInterval)
	// downloadSilenceTicks replaces it for as long after a slow download has made progress.
	downloadSilenceTicks = uint64(timing.TransferChunkTimeout / timing.ClientTickInterval)
	// refreshTicks is the period of the probes that keep the topology and the
	// epoch of an idle connection current.
	refreshTicks = uint64(timing.TopologyRefreshInterval / timing.ClientTickInterval)
	// callTimeoutTicks bounds the wait for a node that answers probes but not a call.
	callTimeoutTicks = uint64(timing.ClientCallTimeout / timing.ClientTickInterval)
	// The scan of the pending calls blocks the connection. With a backlog it is
	// done less often, so that it does not slow the recovery from that backlog.
	scannedCallsPerTick = 2048
	maxScanPeriodTicks  = 8
	scannedCallsPerLock = 256
	// A probe queues behind large requests, so they extend its timeout, as at 2 MiB/s. On a slower
	// link, the node's reports of progress end the silence. An upload ends after uploadGapTicks without one.
	uploadGapTicks     = uint64(time.Second / timing.ClientTickInterval)
	uploadBytesPerTick = 100 << 10
	largeBatchBytes    = 1 << 20

	// A node that is cut off from its peers answers probes but fails every call.
	avoidAfterFailureCount = 3
	avoidTicks             = int64(time.Second / timing.ClientTickInterval)
)

// health is the failure detector of one connection.
type health struct {
	socketReadCount  atomic.Uint64
	probeOutstanding atomic.Bool
	handshakeDone    atomic.Bool
	// hasResponded is set by any response but a probe's, and cleared every refreshTicks.
	hasResponded atomic.Bool
	// successCount is the number of successful responses since the last tick.
	successCount atomic.Int64
	// While remainingAvoidTicks is positive, other nodes are preferred.
	remainingAvoidTicks atomic.Int64
	// While remainingThrottledTicks is positive, the node gets no copies of commits.
	remainingThrottledTicks atomic.Int64
	// uploadTicks is the cumulative time allowed for sending large batches.
	uploadTicks atomic.Uint64
	// uploadTicksAtProbe is the part that precedes the last probe.
	uploadTicksAtProbe atomic.Uint64
	// confirmedUploadTicks is the part that precedes the last answered probe.
	confirmedUploadTicks atomic.Uint64

	// uploadStartTick and uploadEndTick bound the node's last run of reports of progress. The connection's mutex guards them.
	uploadStartTick, uploadEndTick uint64

	// messageCount counts the received messages.
	messageCount atomic.Uint64

	// consecutiveFailureCount belongs to the receiving goroutine.
	consecutiveFailureCount int

	// These fields belong to the goroutine that calls tick.
	lastSocketReadCount uint64
	lastMessageCount    uint64
	// partialTicks counts the ticks with received bytes since the last whole message. downloadTick is the last of two or more.
	partialTicks, downloadTick uint64
	silentTicks                uint64
	probeWaitTicks             uint64
}

func (h *health) isAvoided() bool { return h.remainingAvoidTicks.Load() > 0 }

func (h *health) recordResponse(response *pb.Response) {
	if !h.hasResponded.Load() {
		h.hasResponded.Store(true)
	}
	switch response.Error.GetCode() {
	case pb.Error_CODE_UNSPECIFIED:
		h.consecutiveFailureCount = 0
		h.successCount.Add(1)
		if h.isAvoided() {
			h.remainingAvoidTicks.Store(0)
		}
	case pb.Error_UNAVAILABLE, pb.Error_OUTCOME_UNKNOWN, pb.Error_WRONG_SITE:
		if h.consecutiveFailureCount++; h.consecutiveFailureCount >= avoidAfterFailureCount {
			h.remainingAvoidTicks.Store(avoidTicks)
		}
	case pb.Error_THROTTLED:
		if len(response.Error.Key) == 0 {
			h.remainingThrottledTicks.Store(avoidTicks)
		}
	default:
	}
}

func (h *health) recordProbeResponse() {
	h.confirmedUploadTicks.Store(h.uploadTicksAtProbe.Load())
	h.handshakeDone.Store(true)
	h.probeOutstanding.Store(false)
}

func (h *health) recordUpload(byteCount int) {
	if byteCount >= largeBatchBytes {
		h.uploadTicks.Add(uint64(byteCount / uploadBytesPerTick))
	}
}

// recordDownloadProgress notes a message that arrives slowly, behind which later responses wait. The small
// response to a probe does not count, even if a tick divides it, so a call that the node has lost still expires.
func (h *health) recordDownloadProgress(tickCount uint64, hasReceivedBytes bool) {
	if count := h.messageCount.Load(); count != h.lastMessageCount {
		h.lastMessageCount, h.partialTicks = count, 0
	} else if hasReceivedBytes {
		if h.partialTicks++; h.partialTicks > 1 {
			h.downloadTick = tickCount
		}
	}
}

func (conn *connection) recordUploadProgress() {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.tickCount-conn.uploadEndTick > uploadGapTicks {
		conn.uploadStartTick = conn.tickCount
	}
	conn.uploadEndTick = conn.tickCount
}

// hasSlowUpload reports whether a recent upload has taken so long that it explains an expired transaction ID.
func (conn *connection) hasSlowUpload() bool {
	const minTicks = uint64(timing.MaxEpochAge / timing.ClientTickInterval)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return conn.uploadEndTick-conn.uploadStartTick >= minTicks && conn.tickCount-conn.uploadEndTick < minTicks
}

// tick advances the failure detector by timing.ClientTickInterval. With refresh, it requests
// the topology in any case.
func (conn *connection) tick(refresh bool) {
	if conn.isAvoided() {
		conn.remainingAvoidTicks.Add(-1)
	}
	conn.remainingThrottledTicks.Add(-1)
	tickCount, pendingCount := conn.expireCalls()

	readCount := conn.socketReadCount.Load()
	conn.recordDownloadProgress(tickCount, readCount != conn.lastSocketReadCount)
	if readCount != conn.lastSocketReadCount {
		conn.lastSocketReadCount, conn.silentTicks, conn.probeWaitTicks = readCount, 0, 0
	} else {
		conn.silentTicks++
	}
	if conn.silentTicks > 0 && conn.probeOutstanding.Load() {
		conn.checkProbeTimeout(tickCount)
	}
	// A response also brings the epoch and the topology's version.
	isRefreshDue := tickCount%refreshTicks == 0 && !conn.hasResponded.Swap(false)
	if refresh || isRefreshDue || (pendingCount > 0 && conn.silentTicks >= probeAfterTicks) {
		conn.sendProbe()
	}
}

func (conn *connection) checkProbeTimeout(tickCount uint64) {
	timeoutTicks := handshakeTimeoutTicks
	if conn.handshakeDone.Load() {
		unconfirmedTicks := conn.uploadTicks.Load() - conn.confirmedUploadTicks.Load()
		timeoutTicks = probeTimeoutTicks + min(unconfirmedTicks, callTimeoutTicks)
	}
	if conn.downloadTick != 0 && tickCount-conn.downloadTick < downloadSilenceTicks {
		// A retransmission waits in the router's queue that the download has filled.
		timeoutTicks = max(timeoutTicks, downloadSilenceTicks)
	}
	if conn.probeWaitTicks++; conn.probeWaitTicks >= timeoutTicks {
		conn.cancel(fmt.Errorf("no response for %s", time.Duration(conn.silentTicks)*timing.ClientTickInterval))
	}
}

// expireCalls counts one tick, and fails the calls whose context has ended or
// that are older than callTimeoutTicks, counted from the end of the last slow upload or download.
func (conn *connection) expireCalls() (tickCount uint64, pendingCount int) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.tickCount++
	conn.window.tick()
	conn.releaseQueuedRequests()
	if !isScanDue(conn.tickCount, conn.pending.count) {
		return conn.tickCount, conn.pending.count
	}
	scannedCount := 0
	for waiter := range conn.pending.listCalls {
		switch {
		case waiter.exchange.ctx.Err() != nil:
			conn.failCall(waiter.id, newContextError(waiter.exchange.ctx))
		case conn.tickCount-max(waiter.startTick, conn.uploadEndTick, conn.downloadTick) >= callTimeoutTicks:
			conn.failCall(waiter.id, newError(ErrUnavailable, "node %s: no response for %s", conn.address, time.Duration(callTimeoutTicks)*timing.ClientTickInterval))
		}
		if scannedCount++; scannedCount%scannedCallsPerLock == 0 {
			conn.mutex.Unlock()
			runtime.Gosched()
			conn.mutex.Lock()
		}
	}
	return conn.tickCount, conn.pending.count
}

func isScanDue(tickCount uint64, callCount int) bool {
	return tickCount%uint64(min(1+callCount/scannedCallsPerTick, maxScanPeriodTicks)) == 0
}
