package client

import (
	"context"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Durability says which failures a commit survives.
type Durability uint8

const (
	// DurabilityDefault leaves the choice to the policies of the transaction's keys.
	// In a Result, it means that neither they nor the transaction have asked for DurabilityStandby.
	DurabilityDefault = Durability(pb.Durability_DURABILITY_UNSPECIFIED)
	// DurabilityPrimary is the result of a transaction that has not waited for the standby, because the lag limit is lifted
	// or there is no standby. No automatic failover can lose it, and no promotion that reports a bounded loss.
	DurabilityPrimary = Durability(pb.Durability_DURABILITY_PRIMARY)
	// DurabilityStandby means that the standby has confirmed the commit and all that it has read, so no promotion can lose them.
	DurabilityStandby = Durability(pb.Durability_DURABILITY_STANDBY)
)

// String returns "default", "primary" or "standby".
func (d Durability) String() string {
	switch d {
	case DurabilityPrimary:
		return "primary"
	case DurabilityStandby:
		return "standby"
	default:
		return "default"
	}
}

// SetDurability with DurabilityStandby makes a success or a failed condition wait for the standby, unless the lag limit is
// lifted. Result.Durability says which applied, and a timeout is ErrOutcomeUnknown. No value weakens a prefix's policy.
func (o *OneShot) SetDurability(durability Durability) {
	if o.durability = pb.Durability_DURABILITY_UNSPECIFIED; durability == DurabilityStandby {
		o.durability = pb.Durability_DURABILITY_STANDBY
	}
}

// SetDurability is OneShot.SetDurability. A transaction of the primary that writes nothing waits for what it has read.
func (t *Txn) SetDurability(durability Durability) {
	if t.attempt != finishedAttempt {
		t.writes.SetDurability(durability)
	}
}

// recordUnconfirmedRows takes the response to one of the reader's requests.
func (r *reader) recordUnconfirmedRows(response *pb.Response) {
	if r.hasUnconfirmedRows != nil && (response.Get.GetHasUnconfirmedRows() || response.Scan.GetHasUnconfirmedRows()) {
		*r.hasUnconfirmedRows = true
	}
}

// needsStandbyForReads reports whether the attempt, if it sends no commit, has to wait before its caller may act on its reads.
func (a *attempt) needsStandbyForReads() bool {
	isRequired := a.hasUnconfirmedRows || a.writes.durability != pb.Durability_DURABILITY_UNSPECIFIED
	return isRequired && a.failure == nil && a.reader.point.Timestamp != 0 && !a.reader.standby
}

// confirmReads ends an attempt that has no failure and has sent no commit.
func (u *update) confirmReads() {
	if u.attempt.needsStandbyForReads() {
		u.locks.release(u.client)
		u.result.Durability, u.failure = u.client.confirmTimeline(u.exchange.ctx, u.attempt.reader.point.Timeline)
	}
}

// confirmTimeline waits until the commits of timeline so far have DurabilityStandby.
// It returns ErrSnapshotExpired if timeline has ended, and ErrOutcomeUnknown if ctx has.
func (c *Client) confirmTimeline(ctx context.Context, timeline TimelineID) (Durability, *Error) {
	commit := &pb.CommitRequest{ReadPoint: &pb.ReadPoint{Timeline: uint64(timeline)}, Durability: pb.Durability_DURABILITY_STANDBY}
	retries, target := retrier{client: c, unlimited: true}, destination{shard: anyShard}
	for {
		selected, failure := c.pool.selectRoute(ctx, target)
		var response *pb.Response
		if failure == nil {
			response, failure = selected.conn.roundTrip(ctx, &pb.Request{Commit: commit})
		}
		switch {
		case failure == nil:
			return Durability(response.Commit.Durability), checkDurability(commit, Durability(response.Commit.Durability))
		case failure.is(ErrSnapshotExpired) || failure.is(ErrInvalidArgument):
			return DurabilityDefault, failure
		case failure.is(ErrOutcomeUnknown):
			failure.Kind = ErrUnavailable
		}
		target.exclude(selected.conn, failure)
		if failure = retries.waitForRetry(ctx, failure); failure != nil {
			return DurabilityDefault, &Error{Kind: ErrOutcomeUnknown, Message: "the standby has not confirmed what the transaction has read: " + failure.Message, Cause: ctx.Err()}
		}
	}
}

// findDurability returns what the responses of a successful commit report.
func findDurability(calls []call) (durability Durability) {
	for index := range calls {
		durability = max(durability, Durability(calls[index].response.GetCommit().GetDurability()))
	}
	return durability
}

// checkDurability returns an error if a node of an earlier release has acknowledged request without the wait that it asks for.
func checkDurability(request *pb.CommitRequest, reported Durability) *Error {
	if request.Durability == pb.Durability_DURABILITY_UNSPECIFIED || reported != DurabilityDefault {
		return nil
	}
	return newError(ErrOutcomeUnknown, "the transaction has committed on the primary, but the node's release "+
		"has no DurabilityStandby: upgrade all nodes, and run `plimsoll upgrade finalize`")
}
