package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

const (
	hotRowCount = 6
	// lockedRowCount is the number of hot rows in a multi-row transaction.
	lockedRowCount = 3
)

// lockPattern describes how a transaction locks its hot rows.
type lockPattern struct {
	name                 string
	isSorted, isTogether bool
}

var lockPatterns = []lockPattern{{name: "same_order", isSorted: true}, {name: "any_order"}, {name: "together", isTogether: true}}

// buildHotKeys returns hotRowCount keys with prefix, each on another shard.
func buildHotKeys(db *client.Client, prefix string) (keys [][]byte) {
	usedShards := map[int]bool{}
	for index := 0; len(keys) < hotRowCount; index++ {
		if key := fmt.Appendf(nil, "%s/%03d", prefix, index); !usedShards[db.ShardOfKey(key)] {
			keys, usedShards[db.ShardOfKey(key)] = append(keys, key), true
		}
	}
	return keys
}

// drawKeys returns lockedRowCount of hotKeys, or one for every fourth client.
func (pattern lockPattern) drawKeys(random *rand.Rand, hotKeys [][]byte, clientIndex int) (keys [][]byte) {
	indexes := random.Perm(len(hotKeys))[:lockedRowCount]
	if clientIndex%4 == 0 {
		indexes = indexes[:1]
	}
	if pattern.isSorted {
		slices.Sort(indexes)
	}
	for _, index := range indexes {
		keys = append(keys, hotKeys[index])
	}
	return keys
}

// incrementRows calls onGrant after each GetForUpdate.
func (pattern lockPattern) incrementRows(ctx context.Context, db *client.Client, keys [][]byte, onGrant func()) (client.Result, error) {
	return db.UpdateWithResult(ctx, func(txn *client.Txn) error {
		if pattern.isTogether {
			values, err := txn.GetManyForUpdate(keys)
			for index, value := range values {
				count, _ := strconv.Atoi(string(value.Data))
				txn.Put(keys[index], []byte(strconv.Itoa(count+1)))
			}
			return err
		}
		for _, key := range keys {
			if err := increment(key, (*client.Txn).GetForUpdate)(txn); err != nil {
				return err
			}
			onGrant()
		}
		return nil
	})
}

// All multi-row transactions lock the same rows, so a younger one should hardly ever commit before an older one.
func testLockSetsAreNotStarved(t *testing.T, db *client.Client) {
	const clientCount, commitsPerClient, maxOvertakerCount = 24, 5, 8
	random := testseed.NewRandom(t)
	for _, pattern := range lockPatterns {
		hotKeys := buildHotKeys(db, "starvation/"+pattern.name)[:lockedRowCount]
		var mutex sync.Mutex
		// committedSequences has the start sequence number of each multi-row transaction that has committed.
		var committedSequences []int64
		var startSequence, incrementCount atomic.Int64
		checkError(t, runConcurrently(clientCount, func(index int) error {
			for range commitsPerClient {
				keys, sequence := pattern.drawKeys(random, hotKeys, index), startSequence.Add(1)
				sequenceAtGrant := int64(math.MaxInt64)
				recordGrant := func() { sequenceAtGrant = min(sequenceAtGrant, startSequence.Load()) }
				if _, err := pattern.incrementRows(t.Context(), db, keys, recordGrant); err != nil {
					return err
				}
				if incrementCount.Add(int64(len(keys))); len(keys) == 1 {
					continue
				}
				mutex.Lock()
				overtakerCount := len(slices.DeleteFunc(slices.Clone(committedSequences), func(other int64) bool { return other <= sequenceAtGrant }))
				committedSequences = append(committedSequences, sequence)
				mutex.Unlock()
				if overtakerCount > maxOvertakerCount {
					return fmt.Errorf("%s: %d transactions began after the first grant of %q and committed earlier, expected at most %d", pattern.name, overtakerCount, keys, maxOvertakerCount)
				}
			}
			return nil
		}), nil)
		values, err := db.GetMany(t.Context(), hotKeys)
		checkError(t, err, nil)
		for _, value := range values {
			count, _ := strconv.Atoi(string(value.Data))
			incrementCount.Add(-int64(count))
		}
		if missingCount := incrementCount.Load(); missingCount != 0 {
			t.Errorf("%s: the rows lack %d increments", pattern.name, missingCount)
		}
	}
}

// contentionRecord collects the outcomes of concurrent transactions.
type contentionRecord struct {
	mutex sync.Mutex
	// commitLatencies and refusalLatencies are those of the multi-row transactions.
	commitLatencies, refusalLatencies                   []time.Duration
	commitCount, grantCount, attemptCount, timeoutCount int
}

func (r *contentionRecord) runTransaction(ctx context.Context, db *client.Client, pattern lockPattern, keys [][]byte, timeout time.Duration) bool {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := pattern.incrementRows(ctx, db, keys, func() {})
	latency := time.Since(start)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
		r.commitCount, r.grantCount, r.attemptCount = r.commitCount+1, r.grantCount+len(keys), r.attemptCount+result.AttemptCount
		if len(keys) > 1 {
			r.commitLatencies = append(r.commitLatencies, latency)
		}
	case errors.Is(err, client.ErrThrottled) && latency < timeout:
		r.refusalLatencies = append(r.refusalLatencies, latency)
	default:
		r.timeoutCount++
	}
	return err == nil
}

func computePercentileMs(latencies []time.Duration, percentile int) float64 {
	if slices.Sort(latencies); len(latencies) == 0 {
		return 0
	}
	return latencies[(len(latencies)-1)*percentile/100].Seconds() * 1000
}

func (r *contentionRecord) reportMetrics(b *testing.B) {
	var totalLatency time.Duration
	for _, latency := range r.commitLatencies {
		totalLatency += latency
	}
	multiRowCount, seconds := float64(len(r.commitLatencies)), b.Elapsed().Seconds()
	for unit, value := range map[string]float64{
		"ns/op": 0, "multi-row/s": multiRowCount / seconds, "grants/row/s": float64(r.grantCount) / hotRowCount / seconds,
		"mean-ms": totalLatency.Seconds() * 1000 / multiRowCount, "p99-ms": computePercentileMs(r.commitLatencies, 99),
		"max-ms": computePercentileMs(r.commitLatencies, 100), "attempts/commit": float64(r.attemptCount) / float64(r.commitCount),
		"refused": float64(len(r.refusalLatencies)), "refusal-p50-ms": computePercentileMs(r.refusalLatencies, 50),
		"refusal-p90-ms": computePercentileMs(r.refusalLatencies, 90), "timeouts": float64(r.timeoutCount),
	} {
		b.ReportMetric(value, unit)
	}
}

// BenchmarkLockSets runs transactions that lock 3 of 6 rows, beside a quarter that lock one. Use -benchtime 1x.
func BenchmarkLockSets(b *testing.B) {
	const duration = 6 * time.Second
	db := localclustertest.OpenClient(b, startBenchmarkCluster(b))
	for _, pattern := range lockPatterns {
		for _, clientCount := range []int{8, 64, 512} {
			b.Run(fmt.Sprintf("closed_loop/%s/clients=%d", pattern.name, clientCount), func(b *testing.B) {
				var record contentionRecord
				random := testseed.NewRandom(b)
				hotKeys, end, commitCounts := buildHotKeys(db, b.Name()), time.Now().Add(duration), make([]int, clientCount)
				_ = runConcurrently(clientCount, func(index int) error {
					for time.Now().Before(end) {
						if record.runTransaction(b.Context(), db, pattern, pattern.drawKeys(random, hotKeys, index), 30*time.Second) {
							commitCounts[index]++
						}
					}
					return nil
				})
				record.reportMetrics(b)
				var multiRowCounts []int
				for index, count := range commitCounts {
					if index%4 != 0 {
						multiRowCounts = append(multiRowCounts, count)
					}
				}
				b.ReportMetric(float64(slices.Min(multiRowCounts)), "min-commits")
				b.ReportMetric(float64(slices.Max(multiRowCounts)), "max-commits")
			})
		}
		for _, rate := range []int{1000, 8000} {
			b.Run(fmt.Sprintf("open_loop/%s/rate=%d", pattern.name, rate), func(b *testing.B) {
				var record contentionRecord
				random := testseed.NewRandom(b)
				var transactions sync.WaitGroup
				hotKeys, start := buildHotKeys(db, b.Name()), time.Now()
				for index := range 2 * rate * int(duration.Seconds()) {
					time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
					transactions.Go(func() {
						record.runTransaction(b.Context(), db, pattern, pattern.drawKeys(random, hotKeys, index), 4*time.Second)
					})
				}
				transactions.Wait()
				record.reportMetrics(b)
			})
		}
	}
}

func testSlowScanIsNotStarved(t *testing.T, db *client.Client) {
	// The second work time exceeds the default lifetime of a lock.
	for prefix, workTime := range map[string]time.Duration{"range/all/": 100 * time.Millisecond, "range/{one}/": 700 * time.Millisecond} {
		ctx, stop := context.WithCancel(t.Context())
		var contenders sync.WaitGroup
		contenders.Go(func() {
			for ctx.Err() == nil {
				_, _ = scanAndInsert(ctx, db, prefix, 10*time.Millisecond) // Only the slow transaction's result matters.
			}
		})
		contenders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_ = db.Update(ctx, increment([]byte(prefix+"counter"), (*client.Txn).GetForUpdate))
			}
		})
		result, err := scanAndInsert(t.Context(), db, prefix, workTime)
		stop()
		contenders.Wait()
		t.Logf("%s: %d attempts", prefix, result.AttemptCount)
		checkError(t, err, nil)
	}
}
