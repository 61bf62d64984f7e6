package reconcile

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/failover"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	settleConcurrency = 128
	maxCommitAttempts = 10
)

// Settle applies or dismisses entries. Each succeeds or fails on its own.
func (log Log) Settle(ctx context.Context, request *pb.SettleLostTransactionsRequest) (*pb.SettleLostTransactionsResponse, error) {
	if request.State != pb.LostTransaction_APPLIED && request.State != pb.LostTransaction_DISMISSED {
		return nil, InvalidRequestError{fmt.Errorf("state is %v, and must be APPLIED or DISMISSED", request.State)}
	}
	if len(request.Ids) > MaxPageSize {
		return nil, InvalidRequestError{fmt.Errorf("the request has %d IDs, and the limit is %d", len(request.Ids), MaxPageSize)}
	}
	response := &pb.SettleLostTransactionsResponse{Errors: make([]string, len(request.Ids))}
	timelines, err := log.GetTimelines(ctx)
	if err != nil {
		return nil, err
	}
	// A window of entries is in memory at a time.
	for first := 0; first < len(request.Ids); first += settleConcurrency {
		end := min(first+settleConcurrency, len(request.Ids))
		for offset, err := range log.settleWindow(ctx, request, request.Ids[first:end], timelines) {
			if err != nil {
				response.Errors[first+offset] = status.Convert(err).Message()
			}
		}
	}
	return response, ctx.Err()
}

// settleWindow settles entries concurrently, except those whose order matters.
func (log Log) settleWindow(ctx context.Context, request *pb.SettleLostTransactionsRequest, ids []string, timelines []*wire.Timeline) []error {
	entries, errs := make([]*pb.LostTransaction, len(ids)), make([]error, len(ids))
	var group errgroup.Group
	for index, id := range ids {
		group.Go(func() error {
			entries[index], errs[index] = log.readEntry(ctx, id)
			return nil
		})
	}
	_ = group.Wait() // Errors are in errs.
	running := map[string]pb.Mutation_Kind{}
	for index, entry := range entries {
		if entry == nil {
			continue
		}
		if request.State == pb.LostTransaction_APPLIED {
			// Without tombstones, an Add needs a condition on its own key, which excludes other Adds.
			addsCommute := request.Overwrite || failover.HasTombstonesSince(timelines, kv.Timestamp(entry.ForkTimestamp))
			if hasConflict(running, entry.Mutations, addsCommute) {
				_ = group.Wait()
				clear(running)
			}
			for _, mutation := range entry.Mutations {
				running[string(mutation.Key)] = mutation.Kind
			}
		}
		group.Go(func() error {
			errs[index] = log.settleEntry(ctx, entry, request)
			return nil
		})
	}
	_ = group.Wait()
	return errs
}

// hasConflict reports whether mutations write a key in running.
func hasConflict(running map[string]pb.Mutation_Kind, mutations []*pb.Mutation, addsCommute bool) bool {
	for _, mutation := range mutations {
		if kind, exists := running[string(mutation.Key)]; exists && (!addsCommute || kind != pb.Mutation_ADD || mutation.Kind != pb.Mutation_ADD) {
			return true
		}
	}
	return false
}

func (log Log) readEntry(ctx context.Context, text string) (*pb.LostTransaction, error) {
	id, err := parseEntryID(text)
	if err != nil {
		return nil, err
	}
	entries, _, err := log.readEntries(ctx, kv.PrefixRange(id.getPrefix()), 1)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errors.New("the reconciliation log has no such entry")
	}
	return entries[0], nil
}

func (log Log) settleEntry(ctx context.Context, entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) error {
	if entry.State != pb.LostTransaction_PENDING {
		return fmt.Errorf("the entry is already %s", strings.ToLower(entry.State.String()))
	}
	if request.State == pb.LostTransaction_APPLIED && !entry.Complete {
		return errors.New("the entry is incomplete, so applying it would write part of a transaction")
	}
	err := retryCommit(func() error { return log.commitSettlement(ctx, entry, request) })
	switch failure := getFailure(err); {
	case failure.GetCode() == pb.Error_CONDITION_FAILED && KeyRange().Contains(failure.Key):
		return errors.New("the entry has just been applied or dismissed by another request")
	case failure.GetCode() == pb.Error_CONDITION_FAILED:
		return errors.New("one of the entry's keys has just been written or deleted; nothing was applied")
	case failure.GetCode() == pb.Error_OUTCOME_UNKNOWN:
		return fmt.Errorf("%s; repeating the request is safe", failure.Message)
	}
	return err
}

// retryCommit repeats commit after a conflict or throttling, which write nothing.
func retryCommit(commit func() error) error {
	for attempt := 1; ; attempt++ {
		err := commit()
		if code := getFailure(err).GetCode(); attempt == maxCommitAttempts || code != pb.Error_CONFLICT && code != pb.Error_THROTTLED {
			return err
		}
		time.Sleep(rand.N(time.Millisecond << attempt))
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
	conditions := []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: mark}}
	mutations := []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: mark, Value: []byte{byte(request.State)}}}
	if request.State == pb.LostTransaction_APPLIED {
		mutations = append(mutations, entry.Mutations...)
		if !request.Overwrite {
			unchanged, err := log.requireUnchangedKeys(ctx, entry)
			if err != nil {
				return err
			}
			conditions = append(conditions, unchanged...)
		}
	}
	return log.commit(ctx, conditions, mutations)
}

// commit runs one transaction for which IsOwnTransaction holds.
func (log Log) commit(ctx context.Context, conditions []*pb.Condition, mutations []*pb.Mutation) error {
	begin, err := log.Call(ctx, &pb.Request{Begin: &pb.BeginRequest{}})
	if err != nil {
		return err
	}
	point := begin.Begin.ReadPoint
	_, err = log.Call(ctx, &pb.Request{Commit: &pb.CommitRequest{
		TransactionId: newTransactionID(kv.Timestamp(point.Timestamp).Epoch(), rand.Uint64()),
		ReadPoint:     &pb.ReadPoint{Timeline: point.Timeline}, Conditions: conditions, Mutations: mutations,
	}})
	return err
}
