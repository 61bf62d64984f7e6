package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

type prefixScope string

func (s prefixScope) CanWrite(key []byte) bool { return bytes.HasPrefix(key, []byte(s)) }

func (s prefixScope) CanWriteRange(start, end []byte) bool {
	return s.CanWrite(start) && s.CanWrite(end)
}

func (s prefixScope) ListWritableRanges(start, end []byte) []kv.Range {
	if !s.CanWriteRange(start, end) {
		return nil
	}
	return []kv.Range{{Start: start, End: end}}
}

func TestLockRangeIsReducedToItsWritableParts(t *testing.T) {
	restrictions := security.Restrictions{ReadPrefixes: []string{"billing/", "cu", "tracking/"}, WritePrefixes: []string{"customs/", "duties/"}}
	identity, err := security.NewClientIdentity("customs", security.RoleWrite, restrictions)
	require.NoError(t, err)
	for requested, expected := range map[[2]string][]string{
		{"customs/1", "customs/2"}:  {"customs/1", "customs/2"},
		{"customs/1", "duties/2"}:   {"customs/1", "customs0", "duties/", "duties/2"},
		{"billing/", "customs/2"}:   {"customs/", "customs/2"},
		{"cu", ""}:                  {"customs/", "customs0", "duties/", "duties0"},
		{"billing/", "billing0"}:    nil,
		{"tracking/1", "tracking0"}: nil,
	} {
		h := newHarness(t)
		ranges := slices.Repeat([]*pb.KeyRange{{Start: []byte(requested[0]), End: []byte(requested[1])}}, maxLockRangeCount)
		result := h.submitWithOptions(&pb.Request{Get: &pb.GetRequest{LockOwner: 1, LockRanges: ranges}}, CallOptions{Scope: &identity.Scope})
		require.Nil(t, result.GetError())
		var bounds []string
		if locks := actortest.Take[*wire.Lock](h.env); len(locks) > 0 {
			for _, name := range locks[0].Message.Keys {
				locked, _ := kv.DecodeRangeLock(name)
				bounds = append(bounds, string(locked.Start), string(locked.End))
			}
		}
		require.Equal(t, expected, bounds, "requested %q", requested)
	}
}

func TestCommitWithReadOnlyReadsYieldsToWriters(t *testing.T) {
	ownKey, foreignKey := []byte("key{a}"), []byte("billing/{a}")
	for name, test := range map[string]struct {
		reads      *pb.CommitRequest
		isYielding bool
	}{
		"own key":   {&pb.CommitRequest{ReadKeys: [][]byte{ownKey}}, false},
		"key":       {&pb.CommitRequest{ReadKeys: [][]byte{ownKey, foreignKey}}, true},
		"range":     {&pb.CommitRequest{ReadRanges: []*pb.KeyRange{{Start: foreignKey, End: kv.GetSuccessor(foreignKey)}}}, true},
		"condition": {&pb.CommitRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_PRESENT, Key: foreignKey}}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.advance(2 * timing.TransactionIDLifetime)
			for !isPriorityLimited(nil, h.env.WallTime().Add(timing.TrustedPriorityAge)) {
				h.advance(timing.PriorityLimitInterval)
			}
			trustedEpoch := h.epoch
			h.advance(timing.TrustedPriorityAge)
			_, request := h.newCommit(0, 1)
			commit := request.Commit
			commit.ReadKeys, commit.ReadRanges, commit.Conditions = test.reads.ReadKeys, test.reads.ReadRanges, test.reads.Conditions
			commit.Priority, commit.ReadPoint.Timestamp = 1, uint64(h.epoch.Timestamp())
			h.requirePending(h.submitWithOptions(request, CallOptions{Scope: prefixScope("key")}))
			prepares := actortest.Take[*wire.Prepare](h.env)
			require.NotEmpty(t, prepares)
			for _, sent := range prepares {
				isOnReadShard := kv.ShardID(sent.Message.Shard) == kv.ShardOfKey(foreignKey, testShardCount)
				hasReads := isOnReadShard || len(sent.Message.ReadRanges) > 0
				require.Equal(t, test.isYielding && hasReads, sent.Message.YieldsToWriters)
				require.Equal(t, test.isYielding, sent.Message.MinPriority > 1, "whether the priority was limited")
				require.Equal(t, prepares[0].Message.MinPriority, sent.Message.MinPriority)
				require.LessOrEqual(t, sent.Message.MinPriority, uint64(trustedEpoch.Timestamp()))
			}
		})
	}
}

func TestPriorityOfEachCallerCountsInSomeIntervals(t *testing.T) {
	customs, tracking := &Caller{Name: "customs"}, &Caller{Name: "tracking"}
	intervalCounts := map[[2]bool]int{}
	for index := range 400 {
		wallTime := time.Unix(1_800_000_000, 0).Add(time.Duration(index) * timing.PriorityLimitInterval)
		intervalCounts[[2]bool{isPriorityLimited(customs, wallTime), isPriorityLimited(tracking, wallTime)}]++
	}
	require.Greater(t, intervalCounts[[2]bool{true, true}], 200)
	require.Greater(t, intervalCounts[[2]bool{true, false}], 50)
	require.Greater(t, intervalCounts[[2]bool{false, true}], 50)
}

func TestGetLocksOnlyWritableKeysAndReadsAll(t *testing.T) {
	ownKey, foreignKey, jobKey := []byte("customs/{a}"), []byte("billing/{a}"), []byte(kv.JobKeyPrefix+"restore")
	systemKey := []byte(kv.ReconciliationKeyPrefix + "1")
	restricted := CallOptions{Scope: prefixScope("customs/")}
	for name, test := range map[string]struct {
		options      CallOptions
		request      *pb.GetRequest
		expectedKeys [][]byte
	}{
		"one shard":     {restricted, &pb.GetRequest{Keys: [][]byte{foreignKey, ownKey}}, [][]byte{ownKey}},
		"many shards":   {restricted, &pb.GetRequest{Keys: [][]byte{findKey(0), findKey(1), ownKey, findKey(2)}}, [][]byte{ownKey}},
		"no own key":    {restricted, &pb.GetRequest{Keys: [][]byte{foreignKey}}, nil},
		"system key":    {CallOptions{}, &pb.GetRequest{Keys: [][]byte{systemKey, jobKey}}, [][]byte{jobKey}},
		"system range":  {CallOptions{}, &pb.GetRequest{LockRanges: []*pb.KeyRange{{Start: []byte(kv.SystemKeyPrefix)}}}, nil},
		"internal call": {CallOptions{Internal: true}, &pb.GetRequest{Keys: [][]byte{systemKey}}, [][]byte{systemKey}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			test.request.LockOwner = 1
			result := h.submitWithOptions(&pb.Request{Get: test.request}, test.options)
			var lockedKeys [][]byte
			for _, sent := range actortest.Take[*wire.Lock](h.env) {
				lockedKeys = append(lockedKeys, sent.Message.Keys...)
				h.deliver(2, &wire.ReadResult{RequestId: sent.Message.RequestId, Timestamp: uint64(h.epoch.Timestamp())})
			}
			require.Equal(t, test.expectedKeys, lockedKeys)
			for _, sent := range actortest.Take[*wire.Read](h.env) {
				h.deliver(2, &wire.ReadResult{RequestId: sent.Message.RequestId, Values: slices.Repeat([]*pb.Value{{}}, len(sent.Message.Keys))})
			}
			require.Nil(t, result.Error)
			require.Len(t, result.Get.Values, len(test.request.Keys))
		})
	}
}
