package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestSettlementHoldsForOneTimeline(t *testing.T) {
	s := newMemorySite(t)
	s.timeline, s.log.Timeline = 3, 3
	credit, debit := s.mergeWrite(110, "add k 5"), s.mergeWrite(120, "add k -2")
	request := &pb.SettleLostTransactionsRequest{Ids: []string{credit, debit}, State: pb.LostTransaction_APPLIED, Timeline: 2}
	_, err := s.log.Settle(t.Context(), request)
	require.ErrorContains(t, err, "the timeline has changed")
	_, err = s.log.Purge(t.Context(), &pb.PurgeLostTransactionsRequest{Timeline: 2})
	require.ErrorContains(t, err, "the timeline has changed")
	s.requireValue("k", "")

	request.Timeline, s.beforeCommit = 3, func() { s.timeline = 4 }
	_, err = s.log.Settle(t.Context(), request)
	require.ErrorContains(t, err, "the timeline has changed")
	s.requireValue("k", "5")
}

func TestApplyOutlastsElection(t *testing.T) {
	for name, test := range map[string]struct {
		code        pb.Error_Code
		isCommitted bool
	}{
		"refused":   {pb.Error_UNAVAILABLE, false},
		"aborted":   {pb.Error_OUTCOME_UNKNOWN, false},
		"committed": {pb.Error_OUTCOME_UNKNOWN, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, scheduler := newMemorySite(t), &virtualTimeScheduler{}
			s.log.Scheduler, s.log.RetryTimeout = scheduler, 30*time.Second
			s.log.Call = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
				switch isElection := scheduler.now < 10*time.Second; {
				case request.Resolve != nil && isElection:
					return nil, newFailure(pb.Error_UNAVAILABLE, nil)
				case request.Resolve != nil:
					return &pb.Response{Resolve: &pb.ResolveResponse{Committed: test.isCommitted, CommitTimestamp: s.version}}, nil
				case request.Commit != nil && isElection:
					if test.isCommitted {
						require.NoError(t, s.commit(request.Commit))
					}
					return nil, newFailure(test.code, nil)
				default:
					return s.serveRequest(ctx, request)
				}
			}
			s.requireApply("", false, s.mergeWrite(110, "add k 5"))
			s.requireValue("k", "5")
		})
	}
}

func TestLongOutageEndsRequest(t *testing.T) {
	s, scheduler := newMemorySite(t), &virtualTimeScheduler{}
	s.log.Scheduler, s.log.RetryTimeout = scheduler, 30*time.Second
	s.log.Call = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if request.Commit != nil {
			return nil, newFailure(pb.Error_UNAVAILABLE, nil)
		}
		return s.serveRequest(ctx, request)
	}
	_, err := s.log.Settle(t.Context(), &pb.SettleLostTransactionsRequest{Ids: []string{s.mergeWrite(110, "add k 5")}, State: pb.LostTransaction_APPLIED})
	require.ErrorContains(t, err, "was not applied")
	require.InDelta(t, 30, scheduler.now.Seconds(), 1)
}

func TestAddWithTimestampOfApplyIsNotOverwritten(t *testing.T) {
	for _, initialValue := range []string{"5", ""} {
		s := newMemorySite(t)
		s.setRow("other", "5", 50)
		if initialValue != "" {
			s.setRow("k", initialValue, 50)
		}
		// A write to the other key fails the first attempt. A client then adds to k during the second one.
		s.beforeCommit = func() { s.writeAsClient(pb.Mutation_PUT, "other") }
		hasAdded := false
		s.log.Call = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			response, err := s.serveRequest(ctx, request)
			if request.Commit == nil || err != nil || hasAdded {
				return response, err
			}
			hasAdded = true
			// Two Adds can share a timestamp, unless a condition has locked the key.
			for _, condition := range request.Commit.Conditions {
				if string(condition.Key) == "k" {
					s.version++
				}
			}
			s.setRow("k", string(kv.FormatInteger(parseIntegerOrZero(s.rows["k"].Value)+100)), s.version)
			return response, err
		}
		s.requireApply("", false, s.mergeScript(110, kv.Unconditional, "add k 1; add other 1"))
		s.requireApply("has changed since the fork", false, s.mergeWrite(120, "put k 0"))
	}
}
