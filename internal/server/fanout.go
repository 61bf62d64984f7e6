package server

import (
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/shard"
)

// maxFanOutStreamCount is the number of streams up to which a node accepts fan-out from
// idle ones too. Each of their reads then costs three messages instead of one.
const maxFanOutStreamCount = 32

// termProbes answers the term probes of one stream.
type termProbes struct {
	received atomic.Uint64
	// These belong to the stream's sender.
	answered  uint64
	sentTerms *pb.ReplicaTerms
}

func (p *termProbes) isAnswerDue() bool { return p.received.Load() > p.answered }

// fillAnswer reads table after the probe's number, so that the terms are newer than that probe.
func (p *termProbes) fillAnswer(message *pb.BatchResponse, table *shard.TermTable) {
	if message.TermProbe, message.ReplicaTerms = 0, nil; !p.isAnswerDue() {
		return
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
