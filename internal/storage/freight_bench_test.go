package storage_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
)

var (
	freightSeconds    = flag.Int("freight.seconds", 600, "simulated duration")
	freightScale      = flag.Int("freight.scale", 1, "initial data, in multiples of 5 million shipments")
	freightRate       = flag.Int("freight.rate", 4400, "commits per second on the shard; 4400 is one of 64 shards at 150,000 transactions per second")
	freightCopyCount  = flag.Int("freight.copies", 4, "replicas, of which the first is the leader")
	freightInterval   = flag.Int("freight.interval", 10, "simulated seconds between checkpoints")
	freightRowCache   = flag.Int("freight.rowcache", 96, "row cache of a replica, in MiB")
	freightBlockCache = flag.Int("freight.blockcache", 8, "block cache per replica, in MiB")
	freightFormat     = flag.Uint("freight.format", uint(version.Latest), "1 for Pebble's levels, 2 for partitioned tiers")
)

func newFreightGate() *version.Gate { return version.NewGate(version.Deployment(*freightFormat)) }

// One of 64 shards.
const (
	freightShipmentCount = 5_000_000 / 64
	freightAccountCount  = 100_000 / 64
	freightLabels        = `","consignee_reference":","port_of_loading_id":"","container_seal_code":","harmonized_tariff":["`
)

// freightShard drives the copies of one shard, the first as leader.
type freightShard struct {
	b             *testing.B
	random        *rand.Rand
	stores        []*storage.Store
	shipmentCount int
	second        int
	timestamp     kv.Timestamp
	mutations     kv.Mutations
	key, value    []byte

	readCount, loadCount int
	// longestPause is the longest BeginCheckpoint or FinishCheckpoint.
	longestPause time.Duration
}

// drawZipf returns an index below count. Ranks are scrambled and move every 10 s.
func (shard *freightShard) drawZipf(count int, exponent float64) int {
	power := 1 - exponent
	rank := int(math.Pow(1+shard.random.Float64()*(math.Pow(float64(count), power)-1), 1/power))
	return (rank*2654435761 + shard.second/10*7919) % count
}

func (shard *freightShard) formatKey(table string, id int, hasSerial bool) []byte {
	appendNumber := func(key []byte, number int) []byte {
		for shift := 36; shift >= 0; shift -= 4 {
			key = append(key, "0123456789abcdef"[number>>shift&15])
		}
		return key
	}
	key := append(append(append(shard.key[:0], "freight/"...), table...), "/{"...)
	if shard.key = append(appendNumber(key, id*64), '}'); hasSerial {
		shard.key = appendNumber(append(shard.key, '/'), int(shard.timestamp)*256)
	}
	return shard.key
}

// put adds a value that compresses about 2:1.
func (shard *freightShard) put(key []byte, size int) {
	value := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(shard.value[:0], uint64(shard.timestamp)), 1)
	for offset := 0; len(value) < size; offset = (offset + 24) % len(freightLabels) {
		value = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(value, shard.random.Uint64()), shard.random.Uint64())
		value = append(value, freightLabels[offset:offset+24]...)
	}
	shard.value = value
	shard.mutations = shard.mutations.Append(kv.Mutation{Kind: kv.Put, Key: key, Payload: value[:size]})
}

// read loads each miss alone, which is the worst case for the base.
func (shard *freightShard) read(key []byte, expected storage.Result) []byte {
	leader := shard.stores[0]
	shard.readCount++
	_, _, result := leader.Get(key, shard.timestamp, nil)
	if result == storage.NeedsLoad {
		shard.loadCount++
		_, _, result = leader.Get(key, shard.timestamp, runLoad(shard.b, leader, key))
	}
	if result != expected {
		shard.b.Errorf("Get(%q) returned %v, expected %v", key, result, expected)
	}
	return key
}

func (shard *freightShard) addToAccount() {
	leader, key := shard.stores[0], shard.formatKey("account", shard.drawZipf(freightAccountCount, 0.99), false)
	if _, result := leader.GetInteger(key, kv.MaxTimestamp, nil); result == storage.NeedsLoad {
		leader.GetInteger(key, kv.MaxTimestamp, runLoad(shard.b, leader, key))
	}
	var payload [binary.MaxVarintLen64]byte
	operand := kv.UnboundedOperand(shard.random.Int64N(2_000_000) - 1_000_000)
	shard.mutations = shard.mutations.Append(kv.Mutation{Kind: kv.Add, Key: key, Payload: operand.Append(payload[:0])})
}

func (shard *freightShard) commit() {
	shard.timestamp++
	for _, store := range shard.stores {
		store.Apply(kv.Commit{Timestamp: shard.timestamp, Mutations: shard.mutations})
	}
	shard.mutations = shard.mutations[:0]
}

// runTransaction draws from 100 transactions with their home on this shard and 88
// postings of transactions on other shards.
func (shard *freightShard) runTransaction() {
	switch draw := shard.random.IntN(188); {
	case draw < 55:
		id := shard.drawZipf(shard.shipmentCount, 0.6)
		key := shard.read(shard.formatKey("shipment", id, false), storage.Found)
		shard.stores[0].HasChangedSince(key, shard.timestamp)
		shard.put(key, 256)
		shard.put(shard.formatKey("event", id, true), 128)
	case draw < 65:
		id := shard.random.IntN(shard.shipmentCount)
		shard.put(shard.read(shard.formatKey("declaration", id, true), storage.Absent), 1024)
		shard.put(shard.formatKey("event", id, true), 128)
	case draw < 90:
		id := shard.shipmentCount + int(shard.timestamp)
		shard.put(shard.read(shard.formatKey("shipment", id, false), storage.Absent), 256)
		shard.put(shard.formatKey("invoice", id, false), 256)
		shard.addToAccount()
	case draw < 100:
		shard.put(shard.read(shard.formatKey("invoice", shard.drawZipf(shard.shipmentCount/5, 0.6), false), storage.Found), 256)
		shard.addToAccount()
	default:
		shard.addToAccount()
	}
	shard.commit()
	if shard.random.IntN(188) < 25 {
		shard.read(shard.formatKey("shipment", shard.drawZipf(shard.shipmentCount, 0.99), false), storage.Found)
	}
}

func (shard *freightShard) checkpoint(at kv.Timestamp) {
	for _, store := range shard.stores {
		start := time.Now()
		checkpoint := store.BeginCheckpoint(at, []storage.Meta{{Key: "state", Value: make([]byte, 200)}})
		shard.longestPause = max(shard.longestPause, time.Since(start))
		require.NoError(shard.b, checkpoint.Run())
		start = time.Now()
		store.FinishCheckpoint(checkpoint)
		shard.longestPause = max(shard.longestPause, time.Since(start))
	}
}

func (shard *freightShard) loadInitialRows() {
	const rowsPerCheckpoint = 20_000
	loadTable := func(table string, rowCount int) {
		for id := range rowCount {
			shard.put(shard.formatKey(table, id, false), 256)
			if shard.commit(); (id+1)%rowsPerCheckpoint == 0 {
				shard.checkpoint(shard.timestamp)
			}
		}
	}
	loadTable("invoice", shard.shipmentCount/5)
	loadTable("shipment", shard.shipmentCount)
	shard.checkpoint(shard.timestamp)
	shard.longestPause = 0
}

func (shard *freightShard) run() {
	const checkpointAge = 5
	for shard.second = 1; shard.second <= *freightSeconds; shard.second++ {
		for range *freightRate {
			shard.runTransaction()
		}
		if shard.second > checkpointAge && (shard.second-checkpointAge)%*freightInterval == 0 {
			shard.checkpoint(shard.timestamp - kv.Timestamp(checkpointAge**freightRate))
		}
	}
	shard.checkpoint(shard.timestamp)
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func waitForCompactions(engine *diskbase.Engine) {
	for engine.GetStats().PendingCompactionCount > 0 {
		time.Sleep(20 * time.Millisecond)
	}
}

// BenchmarkFreight reports the storage cost of one commit on one replica, averaged
// over a leader and three followers. It runs simulated time as fast as it can, and
// includes the load generator, garbage collection and compactions. Use -benchtime 1x.
func BenchmarkFreight(b *testing.B) {
	engine, err := diskbase.Open(b.TempDir(), diskbase.Options{Gate: newFreightGate(), CacheBytes: int64(*freightBlockCache**freightCopyCount) << 20})
	require.NoError(b, err)
	defer func() { require.NoError(b, engine.Close()) }()
	shard := &freightShard{b: b, random: rand.New(rand.NewPCG(1, 0)), shipmentCount: *freightScale * freightShipmentCount}
	for copyIndex := range *freightCopyCount {
		// These shard numbers span the range of compaction thresholds.
		base, err := engine.OpenBase(kv.ShardID(2 * copyIndex))
		require.NoError(b, err)
		store, _, err := storage.Open(base, storage.Options{RowCacheBytes: *freightRowCache << 20})
		require.NoError(b, err)
		shard.stores = append(shard.stores, store)
	}
	shard.loadInitialRows()
	waitForCompactions(engine)

	startTime, startBytes := getCPUTime(b), engine.GetStats().WrittenBytes
	for b.Loop() {
		shard.run()
		waitForCompactions(engine)
	}
	stats, commitCount := engine.GetStats(), float64(b.N**freightCopyCount**freightRate**freightSeconds)
	b.ReportMetric(float64((getCPUTime(b)-startTime).Microseconds())/commitCount, "cpu-us/commit")
	b.ReportMetric(float64(stats.WrittenBytes-startBytes)/commitCount, "disk-B/commit")
	b.ReportMetric(float64(shard.loadCount)/float64(shard.readCount), "loads/read")
	b.ReportMetric(float64(stats.MaxReadAmplification), "runs")
	b.ReportMetric(float64(stats.TableBytes)/float64(*freightCopyCount)/1e6, "table-MB")
	b.ReportMetric(float64(shard.longestPause.Microseconds()), "pause-us")
	b.ReportMetric(float64(measureTakeover(shard.stores[len(shard.stores)-1], shard).Microseconds()), "takeover-us")
}

// measureTakeover times the first read of a follower with 15 s of commits in its delta.
func measureTakeover(follower *storage.Store, shard *freightShard) time.Duration {
	for range 15 * *freightRate {
		shard.runTransaction()
	}
	start := time.Now()
	follower.HasChangedSince(shard.key, shard.timestamp)
	return time.Since(start)
}

// BenchmarkFreightReads measures reads other than point reads on a replica with the
// most sorted runs that it has between compactions, and 15 s of commits in its delta.
func BenchmarkFreightReads(b *testing.B) {
	engine, err := diskbase.Open(b.TempDir(), diskbase.Options{Gate: newFreightGate()})
	require.NoError(b, err)
	defer func() { require.NoError(b, engine.Close()) }()
	store, _ := openStore(b, engine, *freightRowCache<<20)
	shard := &freightShard{b: b, random: rand.New(rand.NewPCG(1, 0)), stores: []*storage.Store{store}, shipmentCount: freightShipmentCount}
	shard.loadInitialRows()
	since := shard.timestamp
	for shard.second = 1; shard.second <= 135; shard.second++ {
		for range *freightRate {
			shard.runTransaction()
		}
		if shard.second%10 == 0 && shard.second <= 120 {
			shard.checkpoint(shard.timestamp)
		}
	}
	runScan := func(prefix []byte) {
		scan, _ := store.NewScan(kv.PrefixRange(prefix), shard.timestamp, 0, nil)
		_, _, err := scan.Run()
		require.NoError(b, err)
	}
	b.Run("CommitAndShortScan", func(b *testing.B) {
		for b.Loop() {
			shard.runTransaction()
			runScan(shard.formatKey("event", shard.random.IntN(shard.shipmentCount), false))
		}
	})
	b.Run("AllAccounts", func(b *testing.B) {
		for b.Loop() {
			runScan([]byte("freight/account/"))
		}
	})
	b.Run("RowDiff", func(b *testing.B) {
		targetEngine, err := diskbase.Open(b.TempDir(), diskbase.Options{Gate: newFreightGate()})
		require.NoError(b, err)
		defer func() { require.NoError(b, targetEngine.Close()) }()
		target, _ := openStore(b, targetEngine, 0)
		runCheckpoint(b, target, since)
		source := store.Freeze()
		defer source.Close()
		var progress storage.ImportProgress
		for b.Loop() {
			importer, export := target.NewImport(since), source.NewExport()
			for !importer.IsComplete() {
				request, err := importer.NextRequest()
				require.NoError(b, err)
				response, err := export.Serve(request)
				require.NoError(b, errors.Join(err, importer.Accept(response)))
			}
			progress = importer.GetProgress()
			importer.Abort()
		}
		b.SetBytes(int64(progress.RowBytes))
	})
}
