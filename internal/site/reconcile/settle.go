package reconcile

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	maxCommitAttempts = 10
	// maxPlanAttempts bounds how often an apply reads its keys again after a condition has failed.
	maxPlanAttempts = 8
)

var errSettledConcurrently = errors.New("the entry has just been applied or dismissed by another request")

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
	for attempt := 1; ; attempt++ {
		err := log.retryCommit(ctx, func() error { return log.commitSettlement(ctx, entry, request) })
		switch failure := getFailure(err); {
		case failure.GetCode() == pb.Error_OUTCOME_UNKNOWN:
			return fmt.Errorf("%s; repeating the request is safe", failure.Message)
		case failure.GetCode() != pb.Error_CONDITION_FAILED:
			return err
		case KeyRange().Contains(failure.Key):
			return errSettledConcurrently
		case attempt == maxPlanAttempts:
			return fmt.Errorf("an add to key %q would leave its bounds, or the key keeps changing; nothing was applied", failure.Key)
		}
	}
}

// retryCommit repeats commit after a conflict or throttling, which write nothing.
func (log Log) retryCommit(ctx context.Context, commit func() error) error {
	for attempt := 1; ; attempt++ {
		err := commit()
		if code := getFailure(err).GetCode(); attempt == maxCommitAttempts || code != pb.Error_CONFLICT && code != pb.Error_THROTTLED {
			return err
		}
		scheduler := log.getScheduler()
		scheduler.Sleep(ctx, time.Duration(scheduler.Random()%uint64(time.Millisecond<<attempt)))
	}
}

func getFailure(err error) *pb.Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*pb.Error); isFailure {
			return failure
		}
	}
	return nil
}

func (log Log) commitSettlement(ctx context.Context, entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) error {
	id, err := parseEntryID(entry.Id)
	if err != nil {
		return err
	}
	mark := id.getMarkKey()
	commit := &pb.CommitRequest{
		Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: mark}},
		Mutations:  []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: mark, Value: []byte{byte(request.State)}}},
	}
	if request.State == pb.LostTransaction_APPLIED {
		states, err := log.readKeyStates(ctx, entry)
		if err != nil {
			return err
		}
		if err := planApply(commit, entry, states, request); err != nil {
			return err
		}
	}
	return log.commit(ctx, commit)
}

// commit runs request as a transaction for which IsOwnTransaction holds.
func (log Log) commit(ctx context.Context, request *pb.CommitRequest) error {
	begin, err := log.Call(ctx, &pb.Request{Begin: &pb.BeginRequest{}})
	if err != nil {
		return err
	}
	point := begin.Begin.ReadPoint
	request.TransactionId = newTransactionID(kv.Timestamp(point.Timestamp).Epoch(), log.getScheduler().Random())
	request.ReadPoint = &pb.ReadPoint{Timeline: point.Timeline}
	_, err = log.Call(ctx, &pb.Request{Commit: request})
	return err
}
