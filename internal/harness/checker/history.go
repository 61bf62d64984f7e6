// Package checker decides whether a history of client operations keeps the
// promises in docs/operate/guarantees.md.
//
// An object is a set to which every transaction adds its own ID, and a read
// returns the whole set. So each pair of a read and a write of one object is
// ordered by what the read returned, and no check needs a commit timestamp.
// Package recorder encodes such objects as lists, counters and key ranges.
//
// With a bounded number of writes per object, Check takes O(n log n) time.
package checker

import (
	"fmt"
	"time"
)

// OperationID is the index of an operation in History.Operations.
type OperationID int

// Object identifies a set. The objects that one transaction writes share a Group.
type Object struct{ Group, Index int }

func (o Object) String() string { return fmt.Sprintf("object %d.%d", o.Group, o.Index) }

// Outcome is what the client learned about an operation.
type Outcome uint8

// The outcomes. A successful read-only operation is Committed.
const (
	Unknown Outcome = iota
	Committed
	Aborted
)

// Interval is a period on the recorder's monotonic clock.
type Interval struct{ Start, End time.Duration }

func (i Interval) overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

func (i Interval) String() string {
	return fmt.Sprintf("[%v, %v]", i.Start.Round(time.Microsecond), i.End.Round(time.Microsecond))
}

// Read is the content of one object, as the IDs of the operations that wrote it.
type Read struct {
	Object  Object
	Writers []OperationID
}

// Operation is one call of the client, retries included. Except for Interval, its
// fields describe the last attempt.
type Operation struct {
	Interval
	Outcome  Outcome
	Timeline uint64
	// IsStandby marks a read on the standby site. One client makes all of them.
	IsStandby bool
	Reads     []Read
	Writes    []Object
	// TransactionID and Keys, the written keys, are compared with the reconciliation log.
	TransactionID string
	Keys          []string
}

// Timeline is the history between two changes of the primary site.
type Timeline struct {
	ID uint64
	// LossWindow is set if a forced promotion ended the timeline. It is the window that the promotion reported.
	LossWindow *Interval
}

// LogEntry is one transaction in the reconciliation log.
type LogEntry struct {
	TransactionID string
	Keys          []string
}

// History is everything that the clients and the operator of one run observed.
type History struct {
	Operations []Operation
	// Timelines lists all timelines, from the first to the current one.
	Timelines []Timeline
	// FinalPrimary and FinalStandby hold every object, read after all faults were
	// healed and all operations had ended.
	FinalPrimary, FinalStandby []Read
	// ReconciliationLog may also hold the transactions of other workloads.
	ReconciliationLog []LogEntry

	LagLimit time.Duration
	// LimitLifted lists the periods in which the lag limit did not apply.
	LimitLifted []Interval
	// Resolutions has one element per node fault. It starts when a majority of every
	// shard was reachable, and ends when all earlier prepares had been decided.
	Resolutions []Interval
}

// Promise names a guarantee, from "P1" to "P10".
type Promise string

// The promises.
const (
	Durability            Promise = "P1"
	Atomicity             Promise = "P2"
	InDoubtResolution     Promise = "P3"
	StrictSerializability Promise = "P4"
	StandbyPrefix         Promise = "P5"
	BoundedLag            Promise = "P6"
	BoundedLoss           Promise = "P7"
	Reconciliation        Promise = "P8"
	IncrementalRejoin     Promise = "P9"
	FaultTolerance        Promise = "P10"
)

// ResolutionLimit is the bound of InDoubtResolution.
const ResolutionLimit = 5 * time.Second

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise     Promise
	Description string
}
