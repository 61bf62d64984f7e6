package eventloop

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
)

// sampleWeight is the number of calls of Loop.RecordStage for which one sample stands.
const sampleWeight = 8

// stageRecorder adds one loop's times to the node's histograms.
type stageRecorder struct {
	histograms *stagetime.Histograms
	// servesRequests is false for the agent, whose mailbox and batches are not recorded.
	servesRequests           bool
	mailboxStage, batchStage stagetime.Stage
	// unsentEventCount is the size of the current batch, until its first output.
	unsentEventCount int
	// The loop last slept on purpose from pacingStart to pacingEnd.
	pacingStart, pacingEnd time.Duration
	callCounts             [stagetime.StageCount]uint8
}

func newStageRecorder(id actor.ID, histograms *stagetime.Histograms) stageRecorder {
	r := stageRecorder{histograms: histograms, servesRequests: id != actor.Agent, mailboxStage: stagetime.WorkerMailbox, batchStage: stagetime.WorkerBatch}
	if id == actor.Gateway {
		r.mailboxStage, r.batchStage = stagetime.GatewayMailbox, stagetime.GatewayBatch
	}
	return r
}

// recordArrivals divides the waits of the events that the loop takes at now between pacing and the mailbox.
func (r *stageRecorder) recordArrivals(arrivals []arrival, now time.Duration) {
	if !r.servesRequests {
		return
	}
	for _, arrival := range arrivals {
		pacing := max(min(r.pacingEnd, now)-max(r.pacingStart, arrival.time), 0)
		r.histograms[stagetime.Pacing].Record(pacing, arrival.eventCount)
		r.histograms[r.mailboxStage].Record(now-arrival.time-pacing, arrival.eventCount)
	}
}

// recordOutput takes the time since the start of the batch. Only its first output counts.
func (r *stageRecorder) recordOutput(elapsed time.Duration) {
	if r.servesRequests {
		r.histograms[r.batchStage].Record(elapsed, r.unsentEventCount)
	}
	r.unsentEventCount = 0
}

func (r *stageRecorder) recordSample(stage stagetime.Stage, duration time.Duration) {
	if r.callCounts[stage]++; r.callCounts[stage]%sampleWeight == 0 {
		r.histograms[stage].Record(duration, sampleWeight)
	}
}
