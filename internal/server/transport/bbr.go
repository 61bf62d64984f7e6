package transport

import "time"

// Every 10 s, or 5 s from its second version on, the BBR congestion control drains a connection for 200 ms and a round
// trip, to measure that without its own queue. The cut waits for the slowest of all connections between the
// sites, so it would nearly always wait for such a probe. A connection without a backlog has no
// queue to drain, and a reset of its state restarts the timer. See journal/standby-lag.md.
const (
	bbrResetInterval   = 4 * time.Second
	bbrResetRetryDelay = 50 * time.Millisecond
)

// maybeResetBBR must precede a write, since the socket's backlog is smallest then.
func (s *session) maybeResetBBR(now time.Time) error {
	if now.Before(s.nextBBRReset) {
		return nil
	}
	isDone, err := postponeRoundTripProbe(s.socket)
	if s.nextBBRReset = now.Add(bbrResetRetryDelay); isDone {
		s.nextBBRReset = now.Add(bbrResetInterval)
	}
	return err
}
