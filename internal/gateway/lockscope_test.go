package gateway

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestGetLocksOnlyWritableKeysAndReadsAll(t *testing.T) {
	ownKey, foreignKey, jobKey := []byte("customs/{a}"), []byte("billing/{a}"), []byte(kv.JobKeyPrefix+"restore")
	systemKey := []byte(kv.ReconciliationKeyPrefix + "1")
	restricted := CallOptions{CanWrite: func(key []byte) bool { return bytes.HasPrefix(key, []byte("customs/")) }}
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
