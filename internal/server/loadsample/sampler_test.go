package loadsample

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const testShardCount = 4

func (s *Sampler) serveRequest(request *pb.Request, response *pb.Response) {
	if sample := s.Draw(request, "billing", testShardCount); sample != nil {
		sample.Finish(response)
	}
}

func newPut(key string, valueBytes int) *pb.Request {
	return &pb.Request{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte(key), Value: make([]byte, valueBytes)}}}}
}

// collectRequests returns the summary of the requests that run serves, and their totals by key.
func collectRequests(t *testing.T, canRead func([]byte) bool, run func(*Sampler)) (*pb.SampleLoadResponse, map[string]*pb.LoadTotals) {
	t.Helper()
	var sampler Sampler
	current, err := sampler.startSession()
	require.NoError(t, err)
	run(&sampler)
	sampler.endSession(current)
	require.LessOrEqual(t, current.byteCount, maxSessionBytes)
	require.Nil(t, sampler.Draw(newPut("late", 0), "", testShardCount))
	summary, byKey := current.summarize(canRead), map[string]*pb.LoadTotals{}
	for _, load := range summary.Keys {
		byKey[string(load.Key)] = load.Totals
	}
	return summary, byKey
}

func allowAll([]byte) bool { return true }

func TestSmallSampleIsExact(t *testing.T) {
	summary, byKey := collectRequests(t, allowAll, func(s *Sampler) {
		locking := &pb.GetRequest{Keys: [][]byte{[]byte("hot"), []byte("cold")}, LockOwner: 1, UnlockedKeyCount: 1}
		sample := s.Draw(&pb.Request{Get: locking}, "billing", testShardCount)
		sample.startTime = sample.startTime.Add(-1e9)
		sample.Finish(&pb.Response{Get: &pb.GetResponse{Values: []*pb.Value{{Value: make([]byte, 10)}, {}}}})
		commit := newPut("hot", 100)
		commit.Commit.ReadKeys = locking.Keys
		s.serveRequest(commit, &pb.Response{Error: &pb.Error{Code: pb.Error_CONFLICT, Key: []byte("cold")}})
		s.serveRequest(&pb.Request{Get: &pb.GetRequest{Keys: locking.Keys, LockOwner: 1, Unlock: true}}, &pb.Response{})
		s.serveRequest(&pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: []byte("a/")}}}, &pb.Response{Scan: &pb.ScanResponse{Rows: []*pb.Row{{Key: []byte("a/1")}}}})
	})
	require.GreaterOrEqual(t, byKey["hot"].LockWaitUs, uint64(1e6))
	byKey["hot"].LockWaitUs = 0
	require.Equal(t, (&pb.LoadTotals{ReadCount: 1, WriteCount: 1, ByteCount: 116}).String(), byKey["hot"].String())
	require.Equal(t, (&pb.LoadTotals{ReadCount: 2, ByteCount: 4, ConflictCount: 1}).String(), byKey["cold"].String())
	require.Equal(t, (&pb.LoadTotals{ReadCount: 1, ByteCount: 3}).String(), byKey["a/"].String())
	require.Len(t, summary.Shards, testShardCount)
	require.EqualValues(t, 3, summary.Callers[0].Totals.GetRequestCount())
}

func TestCopiesOfOneCommitCountOnce(t *testing.T) {
	_, byKey := collectRequests(t, allowAll, func(s *Sampler) {
		for shard := range uint32(testShardCount) {
			request := newPut("key", 0)
			request.Commit.VoteShards = []uint32{shard}
			s.serveRequest(request, &pb.Response{})
		}
	})
	require.EqualValues(t, 1, byKey["key"].WriteCount)
}

func TestLargeSampleIsBoundedAndUnbiased(t *testing.T) {
	const requestCount = 400_000
	summary, byKey := collectRequests(t, allowAll, func(s *Sampler) {
		for index := range requestCount {
			key := fmt.Sprint("cold/", index)
			// The first key is hot only before the session has to drop samples.
			if index < requestCount/4 {
				key = "early"
			} else if index >= requestCount*3/4 {
				key = "late"
			}
			s.serveRequest(newPut(key, 1), &pb.Response{})
		}
	})
	require.Greater(t, summary.SamplingInterval, uint64(16))
	require.LessOrEqual(t, len(summary.Keys), 4*maxListedKeyCount)
	// Each has over 1,000 samples, so the tolerance is above six standard deviations.
	require.InEpsilon(t, requestCount/4, byKey["early"].WriteCount, 0.2)
	require.InEpsilon(t, requestCount/4, byKey["late"].WriteCount, 0.2)
}

func TestSummaryHidesUnreadableKeys(t *testing.T) {
	summary, byKey := collectRequests(t, func(key []byte) bool { return bytes.HasPrefix(key, []byte("own/")) }, func(s *Sampler) {
		s.serveRequest(newPut("own/1", 0), &pb.Response{})
		s.serveRequest(newPut("other/1", 0), &pb.Response{})
		s.serveRequest(newPut("own/"+string(make([]byte, kv.MaxKeyBytes)), 0), &pb.Response{})
	})
	require.Len(t, byKey, 1)
	require.Contains(t, byKey, "own/1")
	require.True(t, summary.HasHiddenKeys)
}

func TestSessionCountIsBounded(t *testing.T) {
	var sampler Sampler
	for range maxSessionCount {
		_, err := sampler.startSession()
		require.NoError(t, err)
	}
	_, err := sampler.Collect(t.Context(), 0, allowAll)
	require.ErrorIs(t, err, ErrBusy)
}

// BenchmarkDraw reports the cost per request without a session, and in a session of 250,000 requests.
func BenchmarkDraw(b *testing.B) {
	request, response := newPut("shipment/{12345}", 256), &pb.Response{}
	b.Run("idle", func(b *testing.B) {
		for sampler := new(Sampler); b.Loop(); {
			sampler.serveRequest(request, response)
		}
	})
	b.Run("sampling", func(b *testing.B) {
		const requestCount = 250_000
		for sampler := new(Sampler); b.Loop(); {
			current, _ := sampler.startSession()
			for range requestCount {
				sampler.serveRequest(request, response)
			}
			sampler.endSession(current)
			current.summarize(allowAll)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/requestCount, "ns/request")
	})
}
