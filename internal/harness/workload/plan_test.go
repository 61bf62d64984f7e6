package workload

import (
	"math"
	"reflect"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// shardCountStore serves the tests that only generate data.
type shardCountStore struct{ Store }

func (shardCountStore) ShardCount() int { return 64 }

func newTestWorkload(t testing.TB, name string) *Workload {
	t.Helper()
	w, err := New(Config{Name: name, Scale: 1, Seed: 1, Namespace: "test"}, shardCountStore{})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// expectShare checks count against a binomial distribution, within five standard deviations.
func expectShare(t *testing.T, name string, count, total int, share float64) {
	t.Helper()
	if expected := share * float64(total); math.Abs(float64(count)-expected) > 5*math.Sqrt(expected*(1-share)) {
		t.Errorf("%s occurred %d times in %d, expected about %.0f", name, count, total, expected)
	}
}

// writeSummary implements Writer.
type writeSummary struct {
	shards       map[kv.ShardID]bool
	sizes        []int
	amountSum    int64
	hasCondition bool
}

func (s *writeSummary) RequireAbsent([]byte) { s.hasCondition = true }

func (s *writeSummary) Put(key, value []byte) {
	s.shards[kv.ShardOfKey(key, 64)] = true
	s.sizes = append(s.sizes, len(value))
}

func (s *writeSummary) Add(key []byte, amount int64) {
	s.shards[kv.ShardOfKey(key, 64)] = true
	s.amountSum += amount
}

func TestFreightMatchesSpecification(t *testing.T) {
	const commitCount = 200_000
	w := newTestWorkload(t, "freight")
	history := NewHistory(1, 5)
	kindCounts, participantCounts := map[operationKind]int{}, map[int]int{}
	expectedSizes := map[operationKind][]int{updateStatus: {256, 128}, fileCustoms: {1024, 128}, book: {256, 256}, settle: {256}}
	var p plan
	for range commitCount * 5 / 4 {
		execution := &Execution{Operation: history.AddOperation(0), workload: w}
		w.generatePlan(&p, execution.ID, 0)
		writes := writeSummary{shards: map[kv.ShardID]bool{}}
		if err := execution.BuildWrites(client.Value{Found: true, Data: w.appendValue(nil, p.target, revision{})}, &writes); err != nil {
			t.Fatal(err)
		}
		if kindCounts[p.kind]++; p.kind == track {
			continue
		}
		isCrossShard, isOneShot := p.kind == book || p.kind == settle, p.kind == book || p.kind == fileCustoms
		if writes.amountSum != 0 || len(writes.shards) != len(p.shards) || (len(p.shards) > 1) != isCrossShard ||
			writes.hasCondition != isOneShot || !reflect.DeepEqual(writes.sizes, expectedSizes[p.kind]) {
			t.Fatalf("plan %+v has the writes %+v", p, writes)
		}
		participantCounts[len(writes.shards)]++
	}
	for kind, share := range map[operationKind]float64{updateStatus: 0.55, fileCustoms: 0.10, book: 0.25, settle: 0.10, track: 0.25} {
		expectShare(t, kind.String(), kindCounts[kind], commitCount, share)
	}
	for count := 2; count <= 5; count++ {
		expectShare(t, "a participant count", participantCounts[count], commitCount, 0.35/4)
	}
}

func TestHeavyMatchesSpecification(t *testing.T) {
	const commitCount = 50_000
	w := newTestWorkload(t, "freight-heavy")
	var p plan
	recordCounts, documentCount := map[int]int{}, 0
	for id := range OperationID(2 * commitCount) {
		if w.generatePlan(&p, id+1, 0); p.kind == track {
			continue
		}
		if p.rewritesTarget() {
			p.inserts = append(p.inserts, p.target)
		}
		recordCount := 0
		for _, row := range p.inserts {
			if size := len(w.appendValue(nil, row, revision{})); size == 100_000 {
				documentCount++
			} else if recordCount++; size < 200 || size > 1000 {
				t.Fatalf("row %+v has %d bytes, expected 200 to 1000", row, size)
			}
		}
		recordCounts[recordCount]++
	}
	expectShare(t, "a document", documentCount, commitCount, 0.01)
	for count := 3; count <= 6; count++ {
		expectShare(t, "a record count", recordCounts[count], commitCount, 0.25)
	}
}

func TestValuesCompressAsSpecified(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, limits := range map[string][2]float64{"freight": {1.7, 2.4}, "freight-heavy": {0.95, 1.05}} {
		w := newTestWorkload(t, name)
		for _, batchBytes := range []int{4 << 10, 64 << 10, 8 << 20} {
			var batch []byte
			var p plan
			for id := OperationID(1); len(batch) < batchBytes; id++ {
				if w.generatePlan(&p, id, 0); p.rewritesTarget() {
					p.inserts = append(p.inserts, p.target)
				}
				for _, row := range p.inserts {
					batch = w.appendValue(batch, row, revision{writer: id})
				}
			}
			for codec, compressed := range map[string][]byte{"snappy": s2.EncodeSnappy(nil, batch), "zstd": encoder.EncodeAll(batch, nil)} {
				ratio := float64(len(batch)) / float64(len(compressed))
				t.Logf("%s, %d bytes, %s: %.2f", name, batchBytes, codec, ratio)
				if ratio < limits[0] || ratio > limits[1] {
					t.Errorf("%d bytes of %s compress %.2f:1 with %s, expected a ratio in %v", batchBytes, name, ratio, codec, limits)
				}
			}
		}
	}
}

func TestDistributionFollowsZipf(t *testing.T) {
	const rowCount, drawCount = 1000, 500_000
	for _, exponent := range []float64{mildExponent, hotExponent} {
		d, source := newDistribution(rowCount, exponent, 1), random(1)
		counts := make([]int, rowCount)
		for range drawCount {
			counts[d.drawIndex(&source, 3)]++
		}
		weightSum := 0.0
		for rank := 1.0; rank <= rowCount; rank++ {
			weightSum += math.Pow(rank, -exponent)
		}
		for rank := uint64(1); rank <= rowCount; rank++ {
			expectShare(t, "a rank", counts[d.scrambleRank(rank, 3)], drawCount, math.Pow(float64(rank), -exponent)/weightSum)
		}
		if d.scrambleRank(1, 3) == d.scrambleRank(1, 4) {
			t.Error("the hottest row is the same in two phases")
		}
	}
}

func TestDrawInShardMatchesConditionalDistribution(t *testing.T) {
	const drawCount, shard = 200_000, 2
	sampler, source := newAccountSampler(200, 4, 1), random(1)
	counts := make([]int, sampler.count())
	for range drawCount {
		counts[sampler.drawInShard(&source, 5, shard)]++
	}
	weights, weightSum := make([]float64, sampler.count()), 0.0
	for rank := uint64(1); rank <= sampler.count(); rank++ {
		if account := sampler.scrambleRank(rank, 5); shardOfID(account, 4) == shard {
			weights[account] = math.Pow(float64(rank), -0.99)
			weightSum += weights[account]
		}
	}
	for account, count := range counts {
		expectShare(t, "an account", count, drawCount, weights[account]/weightSum)
	}
}

func TestHistoryEncodingRoundTrips(t *testing.T) {
	history := NewHistory(2, 3)
	*history.AddOperation(0).record = record{observedWriter: 9, observedRewriteCount: 4, phase: 300, outcome: Unknown}
	*history.AddOperation(0).record = record{commit: CommitPoint{math.MaxUint64, 1 << 40}, outcome: Acknowledged}
	*history.AddOperation(0).record = record{commit: CommitPoint{3, 5}, outcome: Acknowledged}
	data, err := history.MarshalBinary()
	var decoded History
	if err != nil || decoded.UnmarshalBinary(data) != nil || !reflect.DeepEqual(&decoded, history) {
		t.Errorf("the decoded history differs from the original; encoding error: %v", err)
	}
	if decoded.UnmarshalBinary(data[:len(data)-1]) == nil {
		t.Error("a truncated history was accepted")
	}
	if data[0]++; decoded.UnmarshalBinary(data) == nil {
		t.Error("a newer format version was accepted")
	}
}

func BenchmarkGeneratePlan(b *testing.B) {
	w := newTestWorkload(b, "freight")
	var p plan
	for id := OperationID(1); b.Loop(); id++ {
		w.generatePlan(&p, id, 0)
	}
}
