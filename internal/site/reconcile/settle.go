package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	maxCommitAttempts = 10
	// maxConflictAttempts takes longer than a request stays in a lock's queue, so the commit becomes older than all owners.
	maxConflictAttempts = 100
	maxConflictBackoff  = 128 * time.Millisecond
	// overloadTimeout spans two checkpoints, which free the memory that earlier large entries hold.
	overloadTimeout       = 2 * (timing.CheckpointInterval + timing.SnapshotLifetime)
	overloadRetryInterval = 100 * time.Millisecond
	// maxPlanAttempts bounds how often an apply reads its keys again after a condition has failed.
	maxPlanAttempts = 8
)

// settledConcurrentlyError has the state that another request has given an entry, or PENDING if that is unknown.
type settledConcurrentlyError struct{ state pb.LostTransaction_State }

func (settledConcurrentlyError) Error() string {
	return "the entry has just been applied or dismissed by another request"
}

// checkEntry returns an error if entry cannot enter state, whatever its keys hold.
func checkEntry(entry *pb.LostTransaction, state pb.LostTransaction_State) error {
	if entry.State != pb.LostTransaction_PENDING {
		return fmt.Errorf("the entry is already %s", strings.ToLower(entry.State.String()))
	}
	if state == pb.LostTransaction_APPLIED && !entry.Complete {
		return errors.New("the entry is incomplete, so applying it would write part of a transaction")
	}
	return nil
}

func (log Log) settleEntry(ctx context.Context, entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) error {
	id, err := parseEntryID(entry.Id)
	if err != nil {
		return err
	}
	log.priority = new(uint64)
	for attempt := 1; ; {
		err := log.retryCommit(ctx, func() error { return log.commitSettlement(ctx, entry, id, request, attempt > 1) })
		switch failure := getFailure(err); {
		case failure.GetImmutable():
			return fmt.Errorf("key %q is within the immutable period of its prefix; nothing was applied", failure.Key)
		case failure.GetCode() != pb.Error_CONDITION_FAILED:
			return err
		case KeyRange().Contains(failure.Key):
			return cmp.Or[error](log.requireNoMark(ctx, failure.Key), settledConcurrentlyError{pb.LostTransaction_PENDING})
		case isReceiptOfEntry(failure.Key, entry):
			// Another request has applied an entry, which happens once per entry.
		case attempt == maxPlanAttempts:
			return fmt.Errorf("an add to key %q would leave its bounds, or the key keeps changing; nothing was applied", failure.Key)
		default:
			attempt++
		}
	}
}

func isReceiptOfEntry(key []byte, entry *pb.LostTransaction) bool {
	return slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool { return bytes.Equal(key, kv.AppendReceiptKey(nil, mutation.Key)) })
}

// commitWithRetries is for a request that depends on no reads.
func (log Log) commitWithRetries(ctx context.Context, request *pb.CommitRequest) error {
	return log.retryCommit(ctx, func() error {
		_, err := log.commit(ctx, request.CloneVT())
		return err
	})
}

// retryCommit repeats commit after a conflict, throttling or unavailability, which write nothing.
func (log Log) retryCommit(ctx context.Context, commit func() error) error {
	var overloadTime time.Duration
	scheduler := log.getScheduler()
	deadline := scheduler.Now() + log.RetryTimeout
	for conflictCount, throttledCount := 0, 0; ; {
		var minDelay, maxDelay time.Duration
		err := commit()
		switch code := getFailure(err).GetCode(); {
		case code == pb.Error_CONFLICT && conflictCount+1 < maxConflictAttempts:
			conflictCount++
			maxDelay = min(time.Millisecond<<min(conflictCount, maxCommitAttempts), maxConflictBackoff)
		case isOverload(getFailure(err)) && overloadTime < overloadTimeout && ctx.Err() == nil:
			overloadTime += overloadRetryInterval
			minDelay, maxDelay = overloadRetryInterval, overloadRetryInterval*3/2
		case code == pb.Error_THROTTLED && throttledCount+1 < maxCommitAttempts:
			throttledCount++
			maxDelay = time.Millisecond << throttledCount
		case isInterruption(err) && scheduler.Now() < deadline && ctx.Err() == nil:
			minDelay, maxDelay = timing.CollectorRetryDelay, 2*timing.CollectorRetryDelay
		default:
			return err
		}
		scheduler.Sleep(ctx, minDelay+time.Duration(scheduler.Random()%uint64(maxDelay-minDelay)))
	}
}

// isInterruption reports whether an election, a pause or an outage has ended an attempt that wrote nothing.
func isInterruption(err error) bool {
	_, isUnknown := errors.AsType[unknownOutcomeError](err)
	code := getFailure(err).GetCode()
	return !isUnknown && (code == pb.Error_UNAVAILABLE || code == pb.Error_SNAPSHOT_EXPIRED || errors.Is(err, errAborted))
}

// isOverload distinguishes the throttling that ends by itself from that which needs the standby or an operator. failure may be nil.
func isOverload(failure *pb.Error) bool {
	return failure.GetCode() == pb.Error_THROTTLED && strings.Contains(failure.Message, "is overloaded")
}

func getFailure(err error) *pb.Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*pb.Error); isFailure {
			return failure
		}
	}
	return nil
}

func (log Log) commitSettlement(ctx context.Context, entry *pb.LostTransaction, id entryID, request *pb.SettleLostTransactionsRequest, isContended bool) error {
	mark, requestMark := id.getMarkKey(), id.getRequestID().getMarkKey()
	commit := &pb.CommitRequest{
		Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: mark}, {Kind: pb.Condition_ABSENT, Key: requestMark}},
		Mutations:  []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: mark, Value: []byte{byte(request.State)}}},
	}
	if !isDecided(id, entry) {
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: requestMark, Value: []byte{byte(request.State)}})
	}
	if request.State != pb.LostTransaction_APPLIED {
		_, err := log.commit(ctx, commit)
		return err
	}
	marks, err := log.fetchReadMarks(ctx, request, entry)
	if err != nil {
		return err
	}
	states, err := log.readKeyStates(ctx, entry)
	if err != nil {
		return err
	}
	if refusal := log.checkApply(entry, states, marks, request); refusal != nil {
		// Another request may have applied this entry and its successors.
		return cmp.Or(log.requireNoMark(ctx, mark), refusal)
	}
	planApply(commit, entry, states, request, isContended)
	marks.requireUnchanged(commit)
	if err := log.addHistoryMarks(ctx, commit, entry); err != nil {
		return err
	}
	if !mayOverwrite(entry, request) {
		log.requireNoNewRangeTombstones(commit, entry, states)
	}
	point, err := log.commit(ctx, commit)
	if err == nil && isContended {
		// The entry is applied in any case. After an error its keys count as changed, which can only refuse later entries.
		_ = log.recordClientVersions(ctx, entry, states, point)
	}
	return err
}

func (log Log) requireNoMark(ctx context.Context, mark []byte) error {
	return log.readRows(ctx, nil, [][]byte{mark}, func(_ int, value *pb.Value) error {
		if len(value.Value) > 0 {
			state, _ := decodeMark(value.Value)
			return settledConcurrentlyError{state}
		}
		return nil
	})
}
