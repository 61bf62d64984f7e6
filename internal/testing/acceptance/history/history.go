// Package history describes what the clients and the operator of a deployment
// observed, and checks it against the promises P1 to P12 of docs/operate/guarantees.md.
//
// The package imports nothing from the system that it checks. It uses reported
// timestamps only as a proposed serial order: it replays that order in a model,
// and then compares every read and the real-time order of the calls with it.
//
// The workload must follow two rules. Every attempt that writes also puts a
// marker key of its own on each shard that it changes, so that the final state
// and the reconciliation log show every outcome. And an attempt mutates a key
// at most once.
package history

import (
	"math"
	"time"
)

// MarkerPrefix starts every marker key. Only one attempt ever writes a given marker.
const MarkerPrefix = "marker/"

// Timestamp is a position in the commit order of a timeline.
type Timestamp uint64

// TimelineID identifies a timeline. Zero means that the client did not report one.
type TimelineID uint64

// Position is a timestamp on a timeline.
type Position struct {
	Timeline  TimelineID
	Timestamp Timestamp
}

// Interval is a period of real time, as offsets from History.StartTime on a monotonic clock.
type Interval struct{ Start, End time.Duration }

// OpenEnd is the End of a loss window that has none, because the lag limit was not known to be in force.
const OpenEnd = time.Duration(math.MaxInt64)

// History is the record of one run.
type History struct {
	StartTime time.Time
	LagLimit  time.Duration
	// ResolutionLimit is the longest Interval of a Probe that P3 allows.
	ResolutionLimit time.Duration

	Operations []Operation
	// Forks lists the timelines after FirstTimeline, each after its parent.
	FirstTimeline TimelineID
	Forks         []Fork

	// MajorityOutages are periods in which no shard of the primary could sync a majority of its logs.
	MajorityOutages []Interval
	// StandbyOutages are periods in which the lag limit was in force and the standby's visible cut could not advance.
	StandbyOutages []Interval
	// StandbySilences are those in which the primary also could get no answer from it.
	StandbySilences []Interval
	Probes          []Probe
	CatchUps        []CatchUp
	Feeds           []Feed

	// ApplyTimestamp is a read timestamp on FinalTimeline from before the first `reconcile apply`.
	ApplyTimestamp Timestamp
	// The remaining fields were recorded after the last operation had ended.
	FinalTimeline    TimelineID
	FinalRows        []Row
	FinalStandbyRows []Row
	LostEntries      []LostEntry
	// UndecidedEntries have an unknown outcome after a recovery, so they prove no commit.
	UndecidedEntries []LostEntry
	RestoredStates   []RestoredState
	// NodeProblems holds unexpected process exits and the complaints of `plimsoll verify`.
	NodeProblems []string
}

// Outcome is what an operation returned.
type Outcome string

// Every outcome except Succeeded and Unknown promises that nothing was written.
const (
	Succeeded       Outcome = "succeeded"
	Unknown         Outcome = "unknown"
	ConditionFailed Outcome = "condition failed"
	// Refused is a conflict, throttling, an expired snapshot, unavailability or the function's own error.
	Refused Outcome = "refused"
	// UnexpectedError is any error that a well-formed operation must not get.
	UnexpectedError Outcome = "unexpected error"
)

// Operation is one call of the client.
type Operation struct {
	Interval
	Name        string
	ClientIndex int
	IsStandby   bool
	// IsUpdate allows an attempt to have read a current state from before its ReadPoint (T5).
	IsUpdate bool
	// Minimum is a commit that a standby read must include, after WaitForStandby.
	Minimum Position
	// Only the last attempt may have committed.
	Attempts []Attempt

	Outcome Outcome
	Error   string
	// IsTimedOut is true if the operation's context had ended when it returned.
	IsTimedOut bool
	// FailedKey is set with ConditionFailed.
	FailedKey string
	// Commit is set if the operation succeeded and wrote.
	Commit        Position
	TransactionID string
	// IsDurable means that the operation has asked for standby durability, and IsConfirmed that it has been reported to have it.
	IsDurable, IsConfirmed bool
}

// Attempt is one run of a transaction's function.
type Attempt struct {
	// BuildTime is after the attempt's last read and before its commit request.
	BuildTime time.Duration
	// ReadPoint is the one reported after the last read. Without it, Reads is at most one key.
	ReadPoint  Position
	Reads      []Read
	Conditions []Condition
	Mutations  []Mutation
}

// Read says that Rows were all the rows in [StartKey, EndKey).
type Read struct {
	StartKey, EndKey string
	Rows             []Row
	// MutationCount is the number of the attempt's own mutations that preceded the read.
	MutationCount int
}

// Row is a key that exists. Version is zero if the reading attempt wrote it.
type Row struct {
	Key, Value string
	Version    Timestamp
}

// ConditionKind selects what a Condition requires.
type ConditionKind string

// The conditions of a one-shot transaction.
const (
	RequireAbsent  ConditionKind = "absent"
	RequirePresent ConditionKind = "present"
	RequireValue   ConditionKind = "value"
	RequireVersion ConditionKind = "version"
)

// Condition is a requirement on the row with Key.
type Condition struct {
	Kind ConditionKind
	Row
}

// MutationKind has the names of `reconcile export`.
type MutationKind string

// The mutations of a transaction.
const (
	Put    MutationKind = "put"
	Delete MutationKind = "delete"
	Add    MutationKind = "add"
)

// Mutation is one write. An Add with IsBounded requires a result that is not negative.
type Mutation struct {
	Kind       MutationKind
	Key, Value string
	Amount     int64
	IsBounded  bool
}

// Fork is the start of a timeline, as `switchover` or `promote --force` reported it.
type Fork struct {
	// Interval contains the command.
	Interval
	Timeline TimelineID
	// Parent is the last position that Timeline inherits.
	Parent   Position
	IsForced bool
	// IsLimitLifted means that the lag limit may have been lifted. The fork may then
	// lose any period of commits.
	IsLimitLifted bool
	// LossWindow is nil if the command reported that nothing is lost.
	LossWindow *Interval
	// UncommittedVotes has the IDs of the transactions with a vote above a commit index in the log of the survivor of `node recover`.
	UncommittedVotes []string
}

// Probe is a strict read of all contended keys, begun while a majority of every
// shard was reachable. It cannot end before the earlier transactions in doubt are decided.
type Probe struct {
	Interval
	Cause string
}

// CatchUp is the traffic that brought a site or a node up to date.
type CatchUp struct {
	// Interval ends when it had caught up, and starts before the first commit that it can have missed.
	Interval
	Cause string
	// TransferDuration is the time over which TransferredBytes were counted.
	TransferDuration time.Duration
	TransferredBytes int64
}

// LostEntry is one line of `reconcile export`.
type LostEntry struct {
	// Commit is on the abandoned timeline, which may have inherited it.
	Commit        Position
	TransactionID string
	IsComplete    bool
	IsApplied     bool
	Mutations     []Mutation
}
