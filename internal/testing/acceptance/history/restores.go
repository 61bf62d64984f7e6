package history

import (
	"slices"
	"time"
)

// RestoredState is a new deployment after `restore --to` of the continuous backup.
type RestoredState struct {
	Time time.Duration
	// Position is what the command reported.
	Position Position
	Rows     []Row
}

// checkRestoredStates checks that each state is the prefix of the commit order that it claims to be.
func (c *checker) checkRestoredStates() {
	for _, state := range c.RestoredStates {
		timelineModel := c.models[state.Position.Timeline]
		if timelineModel == nil {
			c.addViolation(StandbyPrefix, "the restore to %v is on the unknown timeline %d", state.Time, state.Position.Timeline)
			continue
		}
		expected, valid := timelineModel.evaluateRead(Read{EndKey: "\xff"}, nil, state.Position.Timestamp)
		if difference := describeDifference(removeVersions(state.Rows), removeVersions(expected)); difference != "" {
			c.addViolation(StandbyPrefix, "the restore to %v at %v has %s", state.Time, state.Position, difference)
		}
		c.checkRestoredTime(state, valid)
		c.report.Restores++
	}
}

// checkRestoredTime checks that state has nothing from after its time, and all that the standby had shown by then.
func (c *checker) checkRestoredTime(state RestoredState, valid validity) {
	for _, committed := range c.commits {
		if committed.operation.Start > state.Time && committed.Timestamp <= state.Position.Timestamp && c.includes(state.Position.Timeline, committed.Position) {
			c.addViolation(StandbyPrefix, "the restore to %v has the later %v", state.Time, committed.operation)
		}
	}
	for _, operation := range c.Operations {
		if !operation.IsStandby || operation.End > state.Time {
			continue
		}
		for _, attempt := range operation.Attempts {
			if attempt.ReadPoint.Timestamp >= valid.end && c.includes(state.Position.Timeline, attempt.ReadPoint) {
				c.addViolation(StandbyPrefix, "the restore to %v lacks the commit at %d, which %v had seen", state.Time, valid.end, &operation)
			}
		}
	}
}

func removeVersions(rows []Row) []Row {
	rows = slices.Clone(rows)
	for index := range rows {
		rows[index].Version = 0
	}
	return rows
}
