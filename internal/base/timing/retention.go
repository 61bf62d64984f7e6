package timing

import "time"

// The ages of rows, and expiry.
const (
	// TaskRetryDelay follows a failed call of a background task.
	TaskRetryDelay = 200 * time.Millisecond
	// ClockSampleInterval paces the samples that date versions, and each node's reads of them.
	ClockSampleInterval = 2 * time.Second
	// Samples that are older than DenseSampleAge are thinned to one per SparseSampleInterval.
	DenseSampleAge       = 24 * time.Hour
	SparseSampleInterval = 10 * time.Minute
	// MaxHorizonInterval paces the search for the horizon of a long period.
	MaxHorizonInterval = time.Minute
	// MaxUnconfirmedTime is the delay of expiry by a clock step from which an operator is asked to confirm that.
	MaxUnconfirmedTime = 30 * time.Second
	// MaxConfirmedClockError is how far the site's time may be from that of the operator who confirms it.
	MaxConfirmedClockError = time.Minute

	// Passes over a prefix start a sixth of its TTL apart, within these bounds. A TTL from the last write
	// keeps its prefix small if it is short, and one from a JSON time does not.
	MinAgePassInterval   = ClockSampleInterval
	MinFieldPassInterval = 10 * time.Second
	MaxPassInterval      = 12 * time.Hour
	// A node runs its maximum of concurrent passes once one is late by a sixteenth of the TTL plus MinPassSlack, or by MaxPassSlack.
	MinPassSlack = 10 * time.Second
	MaxPassSlack = 6 * time.Hour
	// PassScheduleInterval paces the search for due passes.
	PassScheduleInterval = 250 * time.Millisecond
	// CursorSaveInterval bounds the work of a pass that a leader change repeats.
	CursorSaveInterval = 10 * time.Second
)

const (
	// A due row is deleted within a quarter of its TTL plus a minute, and within a day.
	_ = nonNegative(time.Minute - (3*ClockSampleInterval + MinFieldPassInterval + 2*MinPassSlack))
	_ = nonNegative(24*time.Hour - (SparseSampleInterval + MaxHorizonInterval + MaxPassInterval + MaxPassSlack))
	_ = nonNegative(DenseSampleAge/4 - (SparseSampleInterval + MaxHorizonInterval + DenseSampleAge/6 + DenseSampleAge/16))
)
