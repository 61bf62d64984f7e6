package history

import (
	"fmt"
	"slices"
	"time"
)

// maxViolationsPerPromise bounds the report, because one lost commit makes many later reads wrong.
const maxViolationsPerPromise = 5

// Promise is the number of a promise in docs/operate/guarantees.md.
type Promise int

// The promises.
const (
	Durability Promise = iota + 1
	Atomicity
	Resolution
	Serializability
	StandbyPrefix
	BoundedLag
	BoundedLoss
	Reconciliation
	IncrementalCatchUp
	NodeFailures
	ChangeFeed
	StandbyDurability
)

// Violation is one observation that breaks a promise.
type Violation struct {
	Promise Promise
	Message string
}

func (v Violation) String() string { return fmt.Sprintf("P%d: %s", v.Promise, v.Message) }

// Report is the result of Check. The counts show how much evidence the history had.
type Report struct {
	Violations []Violation
	Counts
}

// Counts are totals over a history.
type Counts struct {
	Commits, UnknownOutcomes, UnknownCommitted, FailedConditions int
	PrimaryReads, RetriedAttemptReads, StandbyReads, Restores    int
	Timelines, LostCommits, LostAcknowledged, AppliedEntries     int
	FeedTransactions, ExpiredFeeds, DivergedFeeds                int
	LongestProbe                                                 time.Duration
	// MaxCatchUpPercent is the largest share of its byte limit that a catch-up has used.
	MaxCatchUpPercent int64
}

type checker struct {
	*History
	report  Report
	commits []commit
	models  map[TimelineID]*model
}

// Check returns the violations of P1 to P11 in history.
func Check(history *History) Report {
	c := &checker{History: history, models: map[TimelineID]*model{}}
	c.determineOutcomes()
	c.buildModels()
	c.checkFinalState()
	c.checkRestoredStates()
	c.checkReadsAndOrder()
	c.checkErrors()
	c.checkOutages()
	c.checkProbes()
	c.checkLossWindows()
	c.checkCatchUps()
	c.checkFeeds()
	for _, problem := range c.NodeProblems {
		c.addViolation(NodeFailures, "%s", problem)
	}
	return c.report
}

func (c *checker) addViolation(promise Promise, format string, arguments ...any) {
	count := 0
	for _, violation := range c.report.Violations {
		if violation.Promise == promise {
			count++
		}
	}
	if count < maxViolationsPerPromise {
		c.report.Violations = append(c.report.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) buildModels() {
	for _, timeline := range c.listTimelines() {
		commits := slices.DeleteFunc(slices.Clone(c.commits), func(other commit) bool { return !c.includes(timeline, other.Position) })
		c.models[timeline] = buildModel(commits, func(committed commit, key string) {
			c.addViolation(Serializability, "%v and another commit wrote %q at the same timestamp %d", committed.operation, key, committed.Timestamp)
		})
	}
	c.report.Timelines = len(c.models)
}

func (c *checker) checkFinalState() {
	final, found := c.models[c.FinalTimeline]
	if !found {
		c.addViolation(Durability, "no procedure reported the final timeline %d", c.FinalTimeline)
		return
	}
	expected, _ := final.evaluateRead(Read{EndKey: "\xff"}, nil, maxTimestamp)
	if difference := describeDifference(c.FinalRows, expected); difference != "" {
		c.addViolation(Durability, "the final state of the primary has %s", difference)
	}
	if difference := describeDifference(c.FinalStandbyRows, expected); difference != "" {
		c.addViolation(StandbyPrefix, "the final state of the standby has %s", difference)
	}
}

// describeDifference returns the first difference between two lists of rows, or "" if there is none.
func describeDifference(actual, expected []Row) string {
	for index := range max(len(actual), len(expected)) {
		switch {
		case index == len(actual) || (index < len(expected) && expected[index].Key < actual[index].Key):
			return fmt.Sprintf("no row, expected %v", expected[index])
		case index == len(expected) || actual[index].Key < expected[index].Key:
			return fmt.Sprintf("%v, expected no row", actual[index])
		case actual[index] != expected[index]:
			return fmt.Sprintf("%v, expected %v", actual[index], expected[index])
		}
	}
	return ""
}

func (r Row) String() string { return fmt.Sprintf("%q=%.40q@%d", r.Key, r.Value, r.Version) }

func (o *Operation) String() string {
	return fmt.Sprintf("%s of client %d (%v to %v, %d attempts, %s, ID %q)", o.Name, o.ClientIndex, o.Start, o.End, len(o.Attempts), o.Outcome, o.TransactionID)
}

// isAcknowledged reports whether the client was told that the commit took effect.
func (c commit) isAcknowledged() bool { return !c.isApplied && c.operation.Outcome == Succeeded }
