package observer

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// This file keeps the observers informed of the node's stamp.

// raiseStartCount gives the disk a start count above its own and above known, and reports it once it is durable.
func (g *Gate) raiseStartCount(known uint64) {
	// A silent observer may remember a later count of a disk that this one has replaced, and would report a revert at the
	// next ordinary start. The clock makes that unlikely. Safety does not depend on it.
	count := max(g.record.StartCount, known, uint64(max(g.env.WallTime().UnixMilli(), firstStartCount))) + 1
	g.record = &wire.StartRecord{StartCount: count, Observers: g.record.Observers}
	g.saveRecord(func() {
		g.stamp, g.nextRequest = &wire.DiskStamp{StartCount: count, LogPosition: g.log.GetStats().Position}, 0
		if g.wait != nil {
			g.wait.stepStartedAt = g.env.Now()
		}
	})
}

func (g *Gate) sendStamp() {
	if g.stamp == nil {
		g.maybeSendUnvouchedStamp()
		return
	}
	// If the writes of the table counted, two idle nodes would store each other's stamps forever.
	if position := g.log.GetStats().Position; position > g.otherWriteCount+g.table.writeCount {
		g.stamp = &wire.DiskStamp{StartCount: g.stamp.StartCount, LogPosition: position}
		g.otherWriteCount, g.nextRefresh = position-g.table.writeCount, 0
	}
	if g.wait == nil && g.env.Now() < g.nextRefresh {
		return
	}
	g.nextRefresh = g.env.Now() + timing.IdleStampInterval
	for _, node := range g.observers.listNodes() {
		step := wire.ObserverRequest_REFRESH
		if g.registrations.votes[node] != approval {
			step = wire.ObserverRequest_REGISTER
		}
		g.sendRequest(node, &wire.ObserverRequest{Step: step, Nonce: g.nonce, Stamp: g.stamp})
	}
}

func (g *Gate) receiveStampReply(from kv.NodeID, reply *wire.ObserverReply) {
	own := &wire.DiskStamp{StartCount: g.record.StartCount, LogPosition: g.log.GetStats().Position}
	switch {
	case !reply.Stamp.IsAfter(own):
		// A lower start count can be that of an earlier disk, which this one has overtaken since the request.
		if reply.Step == wire.ObserverRequest_REGISTER && reply.Stamp.GetStartCount() == own.StartCount {
			g.registrations.recordVote(from, approval)
		}
	case g.wait != nil, g.registrations.votes[from] == approval:
		// A stamp that falls after its registration means that the process has resumed from a memory snapshot.
		g.failAsReverted(from, reply.Stamp, own)
	default:
		// The observer remembers the disk that this one has replaced.
		g.raiseStartCount(reply.Stamp.StartCount)
	}
}
