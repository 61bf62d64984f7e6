package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// dataLagMeter measures how far a peer's data connection is behind its control connection. Each heartbeat has a
// wire.DataProbe with the same send time, so the lag needs only the peer's clock, and grows even if no probe arrives.
type dataLagMeter struct {
	processID uint64
	// deliveredUpTo is the send time of the latest probe that has arrived, or that a silence may have lost.
	deliveredUpTo time.Duration
	// lag is that of the heartbeat at measuredAt, on the detector's clock.
	lag, measuredAt time.Duration
	// stallLag is the lag at the last verdict, or zero once that has expired.
	stallLag time.Duration
}

// recordHeartbeat takes a direct heartbeat. wasSilent means that it ends a silence.
func (m *dataLagMeter) recordHeartbeat(heartbeat *wire.Heartbeat, wasSilent bool, clock time.Duration) {
	sendTime, processID := time.Duration(heartbeat.SendTimeNs), heartbeat.Settings.GetProcessId()
	if wasSilent || processID != m.processID || heartbeat.DataLagMs == nil {
		m.processID, m.deliveredUpTo = processID, sendTime
	}
	// The first missing probe was sent up to one interval after deliveredUpTo.
	interval := timing.NodeHeartbeatInterval + time.Duration(heartbeat.ExtraIntervalMs)*time.Millisecond
	// A lag grows no faster than the clock. After its own pause, a node reads the heartbeats before the backlog of data.
	m.lag, m.measuredAt = min(max(sendTime-m.deliveredUpTo-interval, 0), m.lag+clock-m.measuredAt), clock
}

// RecordDataProbe takes a probe from any node.
func (d *Detector) RecordDataProbe(from kv.NodeID, probe *wire.DataProbe) {
	if p := d.findPeer(from); p != nil && probe.ProcessId == p.dataLag.processID {
		p.dataLag.deliveredUpTo = max(p.dataLag.deliveredUpTo, time.Duration(probe.SendTimeNs))
	}
}

// getReportedDataLag returns wire.Heartbeat.DataLagMs.
func (d *Detector) getReportedDataLag() *uint32 {
	if !d.isAtVersion5 {
		return nil
	}
	return new(uint32(d.typicalDataLag.Milliseconds()))
}

// updateDataLag runs once per heartbeat interval. It records a stall for each link whose lag is several times the site's
// median, so an overload of most links stalls none. A stalled link carries no load, and counts with the lag of its verdict.
func (d *Detector) updateDataLag() {
	var ownLags, nodeLags []time.Duration
	for p := range d.listHeardPeers {
		if !d.hasDataStall(p) {
			p.dataLag.stallLag = 0
		}
		ownLags = append(ownLags, max(p.dataLag.lag, p.dataLag.stallLag))
		nodeLags = append(nodeLags, time.Duration(p.last.GetDataLagMs())*time.Millisecond)
	}
	if d.typicalDataLag = 0; len(ownLags) == 0 {
		return
	}
	slices.Sort(ownLags)
	d.typicalDataLag = ownLags[(len(ownLags)-1)/2]
	nodeLags = append(nodeLags, d.typicalDataLag)
	slices.Sort(nodeLags)
	limit := max(timing.MaxDataLag, slowRatio*nodeLags[len(nodeLags)/2])
	for p := range d.listHeardPeers {
		if p.dataLag.lag >= limit {
			p.dataLag.stallLag = p.dataLag.lag
			d.markDataStall(p, "a peer's data arrives much later than its heartbeats, and its link is not used; check the bandwidth of the path")
		}
	}
}
