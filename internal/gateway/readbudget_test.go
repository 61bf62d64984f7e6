package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

var largestValue = make([]byte, kv.MaxValueBytes)

func newSizedRows(sizes []int) (rows []*pb.Row, keys [][]byte) {
	for index, size := range sizes {
		key := fmt.Appendf(nil, "key%04d", index)
		rows, keys = append(rows, &pb.Row{Key: key, Value: largestValue[:size]}), append(keys, key)
	}
	return rows, keys
}

// computeStrictResult answers read as a shard does, and returns the size of the result.
func computeStrictResult(read *wire.Read, rows []*pb.Row) (result *wire.ReadResult, byteCount int) {
	result = &wire.ReadResult{Shard: read.Shard, RequestId: read.RequestId}
	for _, key := range read.Keys {
		value := rows[slices.IndexFunc(rows, func(row *pb.Row) bool { return bytes.Equal(row.Key, key) })].Value
		if byteCount+len(value) > int(read.ByteLimit) {
			result.NextBytes = uint32(len(value))
			break
		}
		result.Values, byteCount = append(result.Values, &pb.Value{Found: true, Value: value}), byteCount+len(value)
	}
	for _, row := range rows {
		switch {
		case read.Range == nil || result.NextKey != nil:
		case kv.ShardOfKey(row.Key, testShardCount) != kv.ShardID(read.Shard) || bytes.Compare(row.Key, read.Range.Start) < 0:
		case len(result.Rows) == int(read.RowLimit):
			result.NextKey = row.Key
		case byteCount+measureRow(row) > int(read.ByteLimit):
			result.NextKey, result.NextBytes = row.Key, uint32(measureRow(row))
		default:
			result.Rows, byteCount = append(result.Rows, row), byteCount+measureRow(row)
		}
	}
	return result, byteCount
}

// answerStrictly serves reads until none is left. It returns the bytes of all results, and of the largest round.
func (h *harness) answerStrictly(rows []*pb.Row) (totalBytes, peakBytes int) {
	for reads := actortest.Take[*wire.Read](h.env); len(reads) > 0; reads = actortest.Take[*wire.Read](h.env) {
		roundBytes := 0
		for _, sent := range reads {
			requireEqual(h, "strict_byte_limit", sent.Message.StrictByteLimit, true)
			result, byteCount := computeStrictResult(sent.Message, rows)
			roundBytes += byteCount
			h.deliver(2, result)
		}
		totalBytes, peakBytes = totalBytes+roundBytes, max(peakBytes, roundBytes)
	}
	return totalBytes, peakBytes
}

func TestScanMovesOnlyTheLargeRowsOfItsPage(t *testing.T) {
	rows, _ := newSizedRows(slices.Repeat([]int{1900 << 10}, 128))
	for limit, expectedCount := range map[uint32]int{1: 1, 1000: 2} {
		h := newHarness(t)
		result := h.submit(&pb.Request{Scan: &pb.ScanRequest{Limit: limit}})
		movedBytes, _ := h.answerStrictly(rows)
		requireEqual(t, "row count", len(result.Scan.Rows), expectedCount)
		requireEqual(t, "moved bytes", movedBytes, expectedCount*measureRow(rows[0]))
	}
}

func TestReadsOfMixedSizesReturnAFullPrefix(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 10, minReadBytes, 100 << 10, 1 << 20, kv.MaxValueBytes}), 1, 200).Draw(generator, "sizes")
		rows, keys := newSizedRows(sizes)
		h := newHarness(t)
		get := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys}})
		h.answerStrictly(rows)
		scan := h.submit(&pb.Request{Scan: &pb.ScanRequest{}})
		h.answerStrictly(rows)
		valueBytes, rowBytes := 0, pageOverheadBytes
		for index, row := range rows {
			rowBytes += measureRow(row) + rowOverheadBytes
			requireEqual(t, "the Get has the value", index < len(get.Get.Values) && len(get.Get.Values[index].Value) == sizes[index], valueBytes <= maxGetResponseBytes)
			requireEqual(t, "the Scan has the row", index < len(scan.Scan.Rows) && scan.Scan.Rows[index] == row, index == 0 || rowBytes <= maxPageBytes)
			valueBytes += sizes[index]
		}
		requireEqual(t, "the page fits in a default gRPC message", len(scan.Scan.Rows) == 1 || scan.SizeVT() <= 4<<20, true)
		requireEqual(t, "reserved bytes", h.gateway.calls.reads.largeBytes+h.gateway.calls.reads.speculativeBytes, 0)
	})
}

func TestLargeReadsAreBoundedAndDoNotDelaySmallOnes(t *testing.T) {
	h := newHarness(t)
	rows, keys := newSizedRows([]int{kv.MaxValueBytes, 10})
	var results []*reply
	for range 3000 {
		results = append(results, h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys[:1]}}))
	}
	small := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys[1:]}})
	h.advance(timing.TickInterval)
	for _, sent := range actortest.Take[*wire.Read](h.env) {
		result, _ := computeStrictResult(sent.Message, rows)
		h.deliver(2, result)
	}
	requireEqual(t, "value count of the small read", len(small.Get.Values), 1)
	h.requireError(results[len(results)-1], pb.Error_THROTTLED, "large reads")
	_, peakBytes := h.answerStrictly(rows)
	requireEqual(t, "the bytes in flight exceed the limit by at most one value", peakBytes <= largeReadLimitBytes+kv.MaxValueBytes, true)
	requireEqual(t, "value count of a waiter", len(results[maxReadWaiterCount].Get.Values), 1)
}

func TestOnlyLargeReadsWaitWhileClientsAreBehind(t *testing.T) {
	h := newHarness(t, func(config *Config, _ *wire.SiteState) { config.GetUnsentPercent = func(*Caller) int { return 110 } })
	rows, keys := newSizedRows([]int{2 << 20, 100 << 10})
	result := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys[:1]}})
	h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys[1:]}})
	movedBytes, _ := h.answerStrictly(rows)
	requireEqual(t, "moved bytes", movedBytes, 100<<10)
	h.advance(timing.ReadWaitTimeout)
	h.requireError(result, pb.Error_THROTTLED, "large reads")
}

func TestWaitersOfCallerThatIsBehindDelayNoOtherCaller(t *testing.T) {
	h := newHarness(t, func(config *Config, _ *wire.SiteState) {
		config.GetUnsentPercent = func(caller *Caller) int { return int(caller.UnsentBytes.Load()) }
	})
	customs, billing := h.gateway.GetCallers().GetCaller("customs"), h.gateway.GetCallers().GetCaller("billing")
	customs.UnsentBytes.Store(100)
	rows, keys := newSizedRows([]int{2 << 20})
	for range 2 * maxReadWaiterCount {
		h.submitWithOptions(&pb.Request{Get: &pb.GetRequest{Keys: keys}}, CallOptions{Caller: customs})
	}
	h.answerStrictly(rows)
	result := h.submitWithOptions(&pb.Request{Get: &pb.GetRequest{Keys: keys}}, CallOptions{Caller: billing})
	movedBytes, _ := h.answerStrictly(rows)
	requireEqual(t, "moved bytes", movedBytes, 2<<20)
	requireEqual(t, "value count", len(result.Get.Values), 1)
}
