package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// answerReads serves reads from rows, which are sorted by key, until none is left.
// A read of keys gets one value at a time. It returns the number of rows that ranges got.
func (h *harness) answerReads(rows []*pb.Row) (rowCount int) {
	for reads := actortest.Take[*wire.Read](h.env); len(reads) > 0; reads = actortest.Take[*wire.Read](h.env) {
		for _, sent := range reads {
			read := sent.Message
			result := &wire.ReadResult{Shard: read.Shard, RequestId: read.RequestId}
			orderedRows := slices.All(rows)
			if read.Reverse {
				orderedRows = slices.Backward(rows)
			}
			for _, row := range orderedRows {
				switch {
				case kv.ShardOfKey(row.Key, testShardCount) != kv.ShardID(read.Shard):
				case read.Range == nil && bytes.Equal(row.Key, read.Keys[0]):
					result.Values = []*pb.Value{{Found: true, Value: row.Value}}
				case read.Range == nil || !(kv.Range{Start: read.Range.Start, End: read.Range.End}).Contains(row.Key):
				case len(result.Rows) < int(read.RowLimit):
					result.Rows = append(result.Rows, row)
				case result.NextKey == nil:
					result.NextKey = row.Key
				}
			}
			rowCount += len(result.Rows)
			h.deliver(2, result)
		}
	}
	return rowCount
}

func TestGetReturnsPrefixInRequestOrder(t *testing.T) {
	for valueBytes, expectedCount := range map[int]int{10: 20, kv.MaxValueBytes: 9} {
		h := newHarness(t)
		request, padding := &pb.GetRequest{}, make([]byte, valueBytes)
		var rows []*pb.Row
		for index := range 20 {
			key := fmt.Appendf(nil, "key%d", index)
			request.Keys, rows = append(request.Keys, key), append(rows, &pb.Row{Key: key, Value: padding[:valueBytes-index%10]})
		}
		result := h.submit(&pb.Request{Get: request})
		h.answerReads(rows)
		requireEqual(t, "value count", len(result.Get.Values), expectedCount)
		for index, value := range result.Get.Values {
			requireEqual(t, "value length", len(value.Value), len(rows[index].Value))
		}
	}
}

func TestScanPagesCoverEveryClientKeyOnce(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		keys := rapid.SliceOfDistinct(rapid.StringMatching(`(\{[ab]\})?[a-c\x00]{1,4}`), rapid.ID).Draw(generator, "keys")
		slices.Sort(keys)
		var rows []*pb.Row
		for _, key := range append(slices.Clone(keys), kv.SystemKeyPrefix+"hidden") {
			rows = append(rows, &pb.Row{Key: []byte(key)})
		}
		h := newHarness(t, withDeploymentVersion(version.V4))
		request := &pb.ScanRequest{Limit: rapid.Uint32Range(1, 30).Draw(generator, "limit"), Reverse: rapid.Bool().Draw(generator, "reverse")}
		if request.Reverse {
			slices.Reverse(keys)
		}
		var scanned []string
		for isLastPage := false; !isLastPage; {
			result := h.submit(&pb.Request{Scan: request})
			h.answerReads(rows)
			for _, row := range result.Scan.Rows {
				scanned = append(scanned, string(row.Key))
			}
			isLastPage, request.Range = len(result.Scan.NextKey) == 0, &pb.KeyRange{Start: result.Scan.NextKey}
			if result.Scan.Reverse {
				request.Range = &pb.KeyRange{End: result.Scan.NextKey}
			}
			if !isLastPage && len(result.Scan.Rows) != int(request.Limit) {
				generator.Fatalf("a page before the last has %d rows", len(result.Scan.Rows))
			}
		}
		if !slices.Equal(scanned, keys) {
			generator.Fatalf("scanned %q, expected %q", scanned, keys)
		}
	})
}

func withDeploymentVersion(deployment version.Deployment) func(*Config, *wire.SiteState) {
	return func(_ *Config, site *wire.SiteState) { site.DeploymentVersion = uint32(deployment) }
}

func TestScanReadsFewSurplusRows(t *testing.T) {
	const limit = 2000
	for _, rowsPerTag := range []int{1, 10, 300, 5000} {
		var rows []*pb.Row
		for index := range 20 * limit {
			rows = append(rows, &pb.Row{Key: fmt.Appendf(nil, "{%05d}%05d", index/rowsPerTag, index)})
		}
		h := newHarness(t)
		result := h.submit(&pb.Request{Scan: &pb.ScanRequest{Limit: limit}})
		if readCount := h.answerReads(rows); readCount > 2*limit || !slices.Equal(result.Scan.Rows, rows[:limit]) {
			t.Errorf("with %d rows per tag, the scan read %d rows and returned %d, expected the first %d", rowsPerTag, readCount, len(result.Scan.Rows), limit)
		}
	}
}

func TestStandbyReadWaitsForMinTimestampInItsTimeline(t *testing.T) {
	h := newHarness(t, withStandbyRole)
	h.requireError(h.submit(newBegin(nil)), pb.Error_WRONG_SITE, "STANDBY")
	result := h.submit(newBegin(&pb.ReadPoint{Standby: true, MinTimestamp: 500, Timeline: testTimeline}))
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline + 1, Cut: 900, VisibleCut: 900})
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 900, VisibleCut: 499})
	h.requirePending(result)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 900, VisibleCut: 600, VisibleWallTime: h.env.WallTime().UnixNano() - 70e6})
	requireEqual(t, "timestamp", result.Begin.ReadPoint.Timestamp, 600)
	requireEqual(t, "age", result.Begin.ReadPoint.AgeMs, 70)
}

func TestAgeIsThatOfTheCutAtWhichTheReadBegan(t *testing.T) {
	h := newHarness(t, withStandbyRole)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 600, VisibleCut: 600, VisibleWallTime: h.env.WallTime().UnixNano() - 15e9})
	result := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: &pb.ReadPoint{Standby: true, MaxAgeMs: 15000}}})
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 900, VisibleCut: 900, VisibleWallTime: h.env.WallTime().UnixNano() - 70e6})
	read := takeMessages[*wire.Read](h, 1)[0]
	h.deliver(read.To, &wire.ReadResult{RequestId: read.Message.RequestId, Values: []*pb.Value{{}}})
	requireEqual(t, "timestamp and age", [2]uint64{result.Get.ReadPoint.Timestamp, result.Get.ReadPoint.AgeMs}, [2]uint64{600, 15000})
}

func TestPinReachesAllReplicasAndAwaitsLeaders(t *testing.T) {
	h := newHarness(t)
	result := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}})
	pins := takeMessages[*wire.Pin](h, 3*testShardCount)
	for _, node := range []kv.NodeID{1, 3, 2} {
		h.requirePending(result)
		for _, pin := range pins {
			if pin.To == node {
				h.deliver(node, &wire.ReadResult{Shard: pin.Message.Shard, RequestId: pin.Message.RequestId})
			}
		}
	}
	point := result.PinSnapshot.ReadPoint
	requireEqual(t, "pinned with an ID", point.Pinned && point.PinId != 0, true)
	h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: point}})
	requireEqual(t, "released ID", takeMessages[*wire.Pin](h, 3*testShardCount)[0].Message.PinId, pins[0].Message.PinId)
}

func TestRefusedPinIsReleasedOnAllReplicas(t *testing.T) {
	h := newHarness(t)
	result := h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}})
	pin := takeMessages[*wire.Pin](h, 3*testShardCount)[0].Message
	leader := h.gateway.router.routes[pin.Shard].leader
	h.deliver(leader, &wire.ReadResult{Shard: pin.Shard, RequestId: pin.RequestId, Failure: wire.Failure_FAILURE_OVERLOADED})
	h.requireError(result, pb.Error_THROTTLED, "overloaded")
	for _, release := range takeMessages[*wire.Pin](h, 3*testShardCount) {
		message := release.Message
		requireEqual(t, "TTL, ID and timestamp", [3]uint64{message.TtlMs, message.PinId, message.Timestamp}, [3]uint64{0, pin.PinId, pin.Timestamp})
	}
}

func TestCollectDigestsReportsDeadReplicas(t *testing.T) {
	h := newHarness(t)
	var digests []ReplicaDigest
	h.gateway.CollectDigests(t.Context(), 77, func(result []ReplicaDigest) { digests = result })
	for _, pin := range takeMessages[*wire.Pin](h, 3*testShardCount) {
		if pin.To != 3 {
			h.deliver(pin.To, &wire.ReadResult{RequestId: pin.Message.RequestId})
		}
	}
	for _, digest := range takeMessages[*wire.Digest](h, 2*testShardCount) {
		h.deliver(digest.To, &wire.DigestResult{RequestId: digest.Message.RequestId, Digest: []byte{1}})
	}
	requireEqual(t, "digest count before the failure", len(digests), 0)
	h.deliver(1, &wire.Liveness{Dead: []uint32{3}})
	requireEqual(t, "digest count", len(digests), 3*testShardCount)
	for _, digest := range digests {
		requireEqual(t, "has failed", digest.Failure != "", digest.Node == 3)
	}
}

// answerDigestPage answers the pin and then the page request of every replica.
func answerDigestPage(h *harness, expectedStart, nextKey string) {
	h.Helper()
	for _, pin := range takeMessages[*wire.Pin](h, 3*testShardCount) {
		h.deliver(pin.To, &wire.ReadResult{RequestId: pin.Message.RequestId})
	}
	for _, request := range takeMessages[*wire.Digest](h, 3*testShardCount) {
		requireEqual(h, "start key", string(request.Message.StartKey), expectedStart)
		digest := string(request.Message.PreviousDigest) + "page "
		h.deliver(request.To, &wire.DigestResult{RequestId: request.Message.RequestId, Digest: []byte(digest), RowCount: 2, NextKey: []byte(nextKey)})
	}
}

func TestCollectDigestsTimesOutPerPage(t *testing.T) {
	h := newHarness(t)
	var digests []ReplicaDigest
	h.gateway.CollectDigests(t.Context(), 77, func(result []ReplicaDigest) { digests = result })
	for _, page := range [][2]string{{"", "m"}, {"m", "t"}, {"t", ""}} {
		h.env.Clock += timing.DigestTimeout * 2 / 3
		answerDigestPage(h, page[0], page[1])
		h.gateway.Tick()
	}
	requireEqual(t, "digest count", len(digests), 3*testShardCount)
	for _, digest := range digests {
		requireEqual(t, "failure", digest.Failure, "")
		requireEqual(t, "digest", string(digest.Digest), "page page page ")
		requireEqual(t, "row count", digest.RowCount, 6)
	}
}

func TestCollectDigestsFailsIfPagesAreMissing(t *testing.T) {
	for name, interrupt := range map[string]func(h *harness, cancel func()){
		"cancellation": func(h *harness, cancel func()) { cancel(); answerDigestPage(h, "m", "t") },
		"timeout":      func(h *harness, _ func()) { h.env.Clock += timing.DigestTimeout; h.gateway.Tick() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var digests []ReplicaDigest
			h.gateway.CollectDigests(ctx, 77, func(result []ReplicaDigest) { digests = result })
			answerDigestPage(h, "", "m")
			interrupt(h, cancel)
			requireEqual(t, "digest count", len(digests), 3*testShardCount)
			for _, digest := range digests {
				requireEqual(t, "has failed", digest.Failure != "", true)
			}
		})
	}
}
