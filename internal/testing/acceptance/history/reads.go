package history

import "slices"

// checkAttempts checks the reads of every attempt, whether it committed, failed or was retried.
func (c *checker) checkAttempts(known *knowledge, operation *Operation) []answer {
	var answers []answer
	for index := range operation.Attempts {
		attempt := &operation.Attempts[index]
		switch {
		case len(attempt.Reads) == 0:
			continue
		case operation.IsStandby:
			c.report.StandbyReads += len(attempt.Reads)
		case index < len(operation.Attempts)-1:
			c.report.RetriedAttemptReads += len(attempt.Reads)
		default:
			c.report.PrimaryReads += len(attempt.Reads)
		}
		if attempt.ReadPoint.Timeline == 0 {
			c.checkReadWithoutReadPoint(known, operation, attempt)
		} else if revealed, isValid := c.checkSnapshot(known, operation, attempt); isValid {
			answers = append(answers, answer{attempt.BuildTime, operation, Position{attempt.ReadPoint.Timeline, revealed}})
		}
	}
	return answers
}

// checkSnapshot checks that all reads of attempt show the model at its read
// point, and that this state was current. It returns the timestamp that they revealed.
func (c *checker) checkSnapshot(known *knowledge, operation *Operation, attempt *Attempt) (revealed Timestamp, isValid bool) {
	point := attempt.ReadPoint
	timelineModel := c.findModel(known, operation, point.Timeline)
	if timelineModel == nil {
		return 0, false
	}
	floor := c.getFloor(known, point.Timeline)
	valid, difference := compareReads(timelineModel, attempt, point.Timestamp)
	for earlier := difference; operation.IsUpdate && earlier != "" && valid.start > floor; {
		if valid, earlier = compareReads(timelineModel, attempt, valid.start-1); earlier == "" {
			difference = ""
		}
	}
	if difference != "" {
		c.addViolation(operation.getReadPromise(), "an attempt of %v at %v read %s", operation, point, difference)
		return 0, false
	}
	if operation.IsStandby {
		c.checkStandbyReadPoint(known, operation, point, valid)
		return point.Timestamp, true
	}
	if valid.end <= floor {
		c.addViolation(Serializability, "an attempt of %v at %v read a state that ended at %d, although %d was revealed before its start",
			operation, point, valid.end, floor)
	}
	return valid.start, true
}

func (c *checker) checkStandbyReadPoint(known *knowledge, operation *Operation, point Position, valid validity) {
	if floor := known.standbyFloors[clientTimeline{operation.ClientIndex, point.Timeline}]; point.Timestamp < floor {
		c.addViolation(StandbyPrefix, "%v went back from %d to %d", operation, floor, point.Timestamp)
	}
	if awaited := operation.Minimum; awaited.Timestamp != 0 && (point.Timestamp < awaited.Timestamp || !c.includes(point.Timeline, awaited)) {
		c.addViolation(StandbyPrefix, "%v read at %v after it had waited for %v", operation, point, awaited)
	}
	for _, fork := range c.Forks {
		if fork.Parent.Timeline == point.Timeline && valid.start > fork.Parent.Timestamp {
			c.addViolation(BoundedLoss, "%v saw a commit at %d, and the standby was then promoted at %d", operation, valid.start, fork.Parent.Timestamp)
		}
	}
}

// checkReadWithoutReadPoint checks the one key that Submit passes to its handler.
func (c *checker) checkReadWithoutReadPoint(known *knowledge, operation *Operation, attempt *Attempt) {
	read := attempt.Reads[0]
	matches := func(current version) bool {
		if !current.exists {
			return len(read.Rows) == 0
		}
		return slices.Equal(read.Rows, []Row{{read.StartKey, current.value, current.timestamp}})
	}
	if !c.wasEverTrue(known, operation, read.StartKey, attempt.BuildTime, matches) {
		c.addViolation(Serializability, "an attempt of %v read %v for %q, which was not its state at any time during the call", operation, read.Rows, read.StartKey)
	}
}

// compareReads returns the first difference between the reads of attempt and the
// model at timestamp, and the timestamps at which the result is the same.
func compareReads(timelineModel *model, attempt *Attempt, timestamp Timestamp) (valid validity, difference string) {
	valid = validity{end: maxTimestamp}
	for _, read := range attempt.Reads {
		expected, readValidity := timelineModel.evaluateRead(read, attempt.Mutations[:read.MutationCount], timestamp)
		valid = valid.intersect(readValidity)
		if difference := describeDifference(read.Rows, expected); difference != "" {
			return valid, difference
		}
	}
	return valid, ""
}
