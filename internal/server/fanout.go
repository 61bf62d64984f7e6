package server

import (
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/wakeup"
)

// maxFanOutStreamCount is the number of streams up to which a node accepts fan-out from
// idle ones too. Each of their reads then costs three messages instead of one.
const maxFanOutStreamCount = 32

// termProbes answers the term probes of one stream.
type termProbes struct {
	received              atomic.Uint64
	countsAcknowledgments atomic.Bool
	// These belong to the stream's sender.
	answered, sentVersion uint64
	sentTerms             *pb.ReplicaTerms
}

func (p *termProbes) isAnswerDue() bool {
	return p.received.Load() > p.answered || p.countsAcknowledgments.Load() && p.sentVersion != multiraft.Acknowledged.Version.Load()
}

// fillAnswer reads table after the probe's number, so that the terms are newer than that probe.
func (p *termProbes) fillAnswer(message *pb.BatchResponse, table *shard.TermTable) {
	message.Acknowledged = message.Acknowledged[:0]
	if message.TermProbe, message.ReplicaTerms = 0, nil; !p.isAnswerDue() {
		return
	}
	if p.countsAcknowledgments.Load() {
		const shardCount = 64
		p.sentVersion = multiraft.Acknowledged.Version.Load()
		for shard := range shardCount {
			message.Acknowledged = append(message.Acknowledged, multiraft.Acknowledged.Indexes[shard].Load())
		}
	}
	p.answered = p.received.Load()
	message.TermProbe = p.answered
	if terms := table.GetTerms(); terms != p.sentTerms {
		message.ReplicaTerms, p.sentTerms = terms, terms
	}
}

func (b *batchStream) acceptsFanOut() bool {
	return b.frontend.streamCount.Load() <= maxFanOutStreamCount || b.isBusy()
}

func (f *frontend) pushAcknowledgments() {
	changed := make(chan struct{}, 1)
	multiraft.Acknowledged.OnChange = func() { wakeup.Notify(changed) }
	go func() {
		for range changed {
			f.mutex.Lock()
			for stream := range f.streams {
				if stream.termProbes.countsAcknowledgments.Load() {
					stream.wakeSender()
				}
			}
			f.mutex.Unlock()
		}
	}()
}
