package history

import (
	"slices"
	"time"
)

const (
	// outcomeRetention is how long the shards keep an outcome for a client that has lost its reply.
	outcomeRetention = 30 * time.Second
	// mutationOverheadBytes is a mutation's share of the ID, timestamp and participants of its commit.
	mutationOverheadBytes = 32
	// idleBytesPerSecond is an allowance for heartbeats and empty change batches.
	idleBytesPerSecond = 128 << 10
)

// checkErrors checks that an outcome stays unknown only for a documented reason (P3).
func (c *checker) checkErrors() {
	for index := range c.Operations {
		operation := &c.Operations[index]
		switch operation.Outcome {
		case UnexpectedError:
			c.addViolation(NodeFailures, "%v returned %s", operation, operation.Error)
		case Unknown:
			c.report.UnknownOutcomes++
			// A client can stay on the old timeline for some time after the promotion.
			followsPromotion := slices.ContainsFunc(c.Forks, func(fork Fork) bool {
				return fork.IsForced && fork.Start <= operation.End && operation.Start <= fork.End+outcomeRetention
			})
			if !operation.IsTimedOut && !followsPromotion && operation.End-operation.Start < outcomeRetention {
				c.addViolation(Resolution, "%v was not resolved: %s", operation, operation.Error)
			}
		}
	}
}

// checkOutages checks that nothing was acknowledged without a majority (P1) or
// past the lag limit (P6). It needs no timing margin, because it considers only
// commits that were both sent and acknowledged inside the period.
func (c *checker) checkOutages() {
	for _, committed := range c.commits {
		if !committed.isAcknowledged() {
			continue
		}
		sendTime, operation := committed.attempt.BuildTime, committed.operation
		for _, outage := range c.MajorityOutages {
			if outage.Start < sendTime && operation.End < outage.End {
				c.addViolation(Durability, "%v was acknowledged while no majority could sync, from %v to %v", operation, outage.Start, outage.End)
			}
		}
		for _, outage := range c.StandbyOutages {
			if outage.Start+c.LagLimit < sendTime && operation.End < outage.End {
				c.addViolation(BoundedLag, "%v was sent %v after the standby had stopped, and the lag limit is %v", operation, sendTime-outage.Start, c.LagLimit)
			}
		}
	}
}

func (c *checker) checkProbes() {
	for _, probe := range c.Probes {
		duration := probe.End - probe.Start
		c.report.LongestProbe = max(c.report.LongestProbe, duration)
		if duration > c.ResolutionLimit {
			c.addViolation(Resolution, "after %s at %v, a read of all keys waited for %v; the limit is %v", probe.Cause, probe.Start, duration, c.ResolutionLimit)
		}
	}
}

// checkLossWindows checks each acknowledged commit that a fork cut off (P6, P7, P12).
func (c *checker) checkLossWindows() {
	for _, fork := range c.Forks {
		var lost []commit
		for _, committed := range c.commits {
			if committed.isAcknowledged() && committed.Timeline == fork.Parent.Timeline && committed.Timestamp > fork.Parent.Timestamp {
				lost = append(lost, committed)
			}
		}
		if len(lost) == 0 {
			continue
		}
		firstAcknowledgment, lastSend := lost[0].operation.End, lost[0].attempt.BuildTime
		for _, committed := range lost {
			sendTime, operation := committed.attempt.BuildTime, committed.operation
			firstAcknowledgment, lastSend = min(firstAcknowledgment, operation.End), max(lastSend, sendTime)
			if window := fork.LossWindow; window == nil || operation.End < window.Start || sendTime > window.End {
				c.addViolation(BoundedLoss, "%v was lost at the fork %v, outside the reported window %v", operation, fork.Parent, window)
			}
			if window := fork.LossWindow; operation.IsConfirmed || operation.IsDurable && (window == nil || window.End != OpenEnd) {
				c.addViolation(StandbyDurability, "%v is durable, and was lost at the fork %v with the window %v", operation, fork.Parent, window)
			}
		}
		if !fork.IsLimitLifted && lastSend-firstAcknowledgment > c.LagLimit {
			c.addViolation(BoundedLag, "the fork %v lost the acknowledged commits of %v, and the lag limit is %v", fork.Parent, lastSend-firstAcknowledgment, c.LagLimit)
		}
	}
}

// checkCatchUps checks that at most twice the missed or rolled-back bytes moved (P9).
func (c *checker) checkCatchUps() {
	for _, catchUp := range c.CatchUps {
		var missedBytes int64
		for _, committed := range c.commits {
			if committed.isApplied || committed.operation.End < catchUp.Start || committed.attempt.BuildTime > catchUp.End {
				continue
			}
			for _, mutation := range committed.attempt.Mutations {
				missedBytes += int64(len(mutation.Key) + len(mutation.Value) + mutationOverheadBytes)
			}
		}
		limit := 2*missedBytes + int64(catchUp.TransferDuration.Seconds()*idleBytesPerSecond)
		c.report.MaxCatchUpPercent = max(c.report.MaxCatchUpPercent, 100*catchUp.TransferredBytes/max(limit, 1))
		if catchUp.TransferredBytes > limit {
			c.addViolation(IncrementalCatchUp, "%s moved %d bytes in %v for %d missed bytes; the limit is %d",
				catchUp.Cause, catchUp.TransferredBytes, catchUp.TransferDuration, missedBytes, limit)
		}
	}
}
