package history

import (
	"cmp"
	"slices"
	"time"
)

// knowledge is what the answers up to some real time have revealed. An
// operation that starts later must take effect after all of it.
type knowledge struct {
	// floors holds, by timeline, the highest timestamp that an answer of the primary depended on.
	floors map[TimelineID]Timestamp
	// standbyFloors holds the highest standby read timestamp of each client.
	standbyFloors map[clientTimeline]Timestamp
	// writtenTimelines holds the timelines on which a commit has been acknowledged.
	writtenTimelines map[TimelineID]bool
	// usedTimelines holds the timelines on which each client has had an answer.
	usedTimelines map[clientTimeline]bool
}

type clientTimeline struct {
	clientIndex int
	timeline    TimelineID
}

// answer is a result that a client received at time.
type answer struct {
	time      time.Duration
	operation *Operation
	Position
}

// checkReadsAndOrder checks the operations in the order of their start (P4, P5).
func (c *checker) checkReadsAndOrder() {
	operations := make([]*Operation, len(c.Operations))
	for index := range c.Operations {
		operations[index] = &c.Operations[index]
	}
	slices.SortFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	commits := map[*Operation]commit{}
	for _, committed := range c.commits {
		if !committed.isApplied {
			commits[committed.operation] = committed
		}
	}
	known := &knowledge{map[TimelineID]Timestamp{}, map[clientTimeline]Timestamp{}, map[TimelineID]bool{}, map[clientTimeline]bool{}}
	var pending []answer // Sorted by time.
	for _, operation := range operations {
		for len(pending) > 0 && pending[0].time < operation.Start {
			c.learnAnswer(known, pending[0])
			pending = pending[1:]
		}
		c.checkReadLease(operation)
		answers := c.checkAttempts(known, operation)
		if committed, found := commits[operation]; found {
			answers = append(answers, c.checkCommit(known, committed)...)
		}
		if operation.Outcome == ConditionFailed {
			c.checkFailedCondition(known, operation)
		}
		for _, received := range answers {
			index, _ := slices.BinarySearchFunc(pending, received.time, func(other answer, time time.Duration) int { return cmp.Compare(other.time, time) })
			pending = slices.Insert(pending, index, received)
		}
	}
}

// checkReadLease checks that a primary whose standby may have been promoted has answered no read (P4).
func (c *checker) checkReadLease(operation *Operation) {
	for _, silence := range c.StandbySilences {
		isAnswered := func(attempt Attempt) bool { return len(attempt.Reads) > 0 && attempt.BuildTime < silence.End }
		if !operation.IsStandby && silence.Start+c.LagLimit < operation.Start && slices.ContainsFunc(operation.Attempts, isAnswered) {
			c.addViolation(Serializability, "%v read the primary %v after the standby had gone silent, and the lag limit is %v", operation, operation.Start-silence.Start, c.LagLimit)
		}
	}
}

func (c *checker) learnAnswer(known *knowledge, received answer) {
	key := clientTimeline{received.operation.ClientIndex, received.Timeline}
	known.usedTimelines[key] = true
	if received.operation.IsStandby {
		known.standbyFloors[key] = max(known.standbyFloors[key], received.Timestamp)
		return
	}
	known.floors[received.Timeline] = max(known.floors[received.Timeline], received.Timestamp)
	if received.Position == received.operation.Commit {
		known.writtenTimelines[received.Timeline] = true
	}
}

// getFloor returns the timestamp that an operation on the primary of timeline must not precede.
func (c *checker) getFloor(known *knowledge, timeline TimelineID) Timestamp {
	if fork := c.findFork(timeline); fork != nil {
		return max(known.floors[timeline], fork.Parent.Timestamp)
	}
	return known.floors[timeline]
}

// isAbandoned reports whether operation must not use timeline: its client has used a
// child of it or, after a switchover, any client has. After a promotion under the lag limit, any client has written to the child.
func (c *checker) isAbandoned(known *knowledge, operation *Operation, timeline TimelineID) bool {
	return slices.ContainsFunc(c.Forks, func(fork Fork) bool {
		if fork.Parent.Timeline != timeline {
			return false
		}
		_, isUsed := known.floors[fork.Timeline]
		isReplaced := isUsed && !fork.IsForced || known.writtenTimelines[fork.Timeline] && !fork.IsLimitLifted
		return known.usedTimelines[clientTimeline{operation.ClientIndex, fork.Timeline}] || isReplaced && !operation.IsStandby
	})
}

// findModel returns the model of the timeline that operation used, or nil if that was a violation.
func (c *checker) findModel(known *knowledge, operation *Operation, timeline TimelineID) *model {
	if c.models[timeline] == nil || c.isAbandoned(known, operation, timeline) {
		c.addViolation(operation.getReadPromise(), "%v used the timeline %d, which is unknown or had a known successor", operation, timeline)
		return nil
	}
	return c.models[timeline]
}

func (o *Operation) getReadPromise() Promise {
	if o.IsStandby {
		return StandbyPrefix
	}
	return Serializability
}

// checkCommit checks that a commit follows real time, and that its reads and conditions held just before it.
func (c *checker) checkCommit(known *knowledge, committed commit) []answer {
	operation, attempt := committed.operation, committed.attempt
	timelineModel := c.findModel(known, operation, committed.Timeline)
	if timelineModel == nil {
		return nil
	}
	if floor := c.getFloor(known, committed.Timeline); committed.Timestamp <= floor {
		c.addViolation(Serializability, "%v committed at %d, not after %d, which was revealed before its start", operation, committed.Timestamp, floor)
	}
	if _, difference := compareReads(timelineModel, attempt, committed.Timestamp-1); difference != "" {
		c.addViolation(Serializability, "%v committed at %d, and had read %s", operation, committed.Timestamp, difference)
	}
	for _, condition := range attempt.Conditions {
		if current, _ := timelineModel.findVersion(condition.Key, committed.Timestamp-1); !condition.holdsFor(current) {
			c.addViolation(Serializability, "%v committed at %d against its condition %q on %v", operation, committed.Timestamp, condition.Kind, condition.Row)
		}
	}
	for _, mutation := range attempt.Mutations {
		if result, _ := timelineModel.findVersion(mutation.Key, committed.Timestamp); mutation.IsBounded && result.parseInteger() < 0 {
			c.addViolation(Serializability, "%v committed at %d and left %q below its bound, at %s", operation, committed.Timestamp, mutation.Key, result.value)
		}
	}
	if !committed.isAcknowledged() {
		return nil
	}
	return []answer{{operation.End, operation, committed.Position}}
}

// checkFailedCondition checks that the reported key broke its condition or bound at some time during the call.
func (c *checker) checkFailedCondition(known *knowledge, operation *Operation) {
	c.report.FailedConditions++
	attempt := operation.Attempts[len(operation.Attempts)-1]
	fails := func(current version) bool {
		return slices.ContainsFunc(attempt.Conditions, func(condition Condition) bool {
			return condition.Key == operation.FailedKey && !condition.holdsFor(current)
		}) || slices.ContainsFunc(attempt.Mutations, func(mutation Mutation) bool {
			return mutation.Key == operation.FailedKey && mutation.IsBounded && current.parseInteger()+mutation.Amount < 0
		})
	}
	if !c.wasEverTrue(known, operation, operation.FailedKey, operation.End, fails) {
		c.addViolation(Serializability, "%v failed on %q, which met its condition during the whole call", operation, operation.FailedKey)
	}
}

// wasEverTrue reports whether key matched between the start of operation and deadline, on any timeline that it may have used.
func (c *checker) wasEverTrue(known *knowledge, operation *Operation, key string, deadline time.Duration, matches func(version) bool) bool {
	for timeline, timelineModel := range c.models {
		if fork := c.findFork(timeline); (fork != nil && fork.Start > deadline) || c.isAbandoned(known, operation, timeline) {
			continue
		}
		if timelineModel.hasMatchingVersion(key, c.getFloor(known, timeline), deadline, matches) {
			return true
		}
	}
	return false
}
