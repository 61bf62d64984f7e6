package gateway

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	freightShardCount = 64
	// freightCommitCount is the number of commits in one round of freightDriver.
	freightCommitCount = 100
)

// freightDriver sends the encoded requests of the freight workload to a gateway whose node leads every shard, and answers for the leaders.
type freightDriver struct {
	*harness
	// isDirect selects the Go client's reads. Otherwise they are bound, like Java's.
	isDirect      bool
	requests      [][]byte
	decoder       grpccodec.RequestDecoder
	slots         SlotCache
	encoded       [1024]byte
	messageBytes  int
	responseCount int

	calls  []*Call
	reads  []*wire.Read
	vote   wire.Vote
	result wire.ReadResult
}

func newFreightDriver(t testing.TB, isDirect bool) *freightDriver {
	d := &freightDriver{isDirect: isDirect, harness: newHarness(t, func(config *Config, site *wire.SiteState) {
		for config.ShardCount = freightShardCount; len(site.Shards) < freightShardCount; {
			site.Shards = append(site.Shards, site.Control)
		}
	})}
	for shard := range uint32(freightShardCount) {
		d.deliver(1, &wire.Leaders{Shards: []uint32{shard}, Terms: []uint64{2}})
	}
	d.result = wire.ReadResult{
		Values:    []*pb.Value{{Found: true, Value: make([]byte, 256), Version: 1 << 40}},
		Timestamp: uint64(d.epoch.Timestamp()), LeaderToken: 5, PendingFetch: 1000, Voters: []uint64{1, 2, 3}, Leader: 1, Term: 2,
	}
	for number := range freightCommitCount {
		d.addTransaction(number)
	}
	return d
}

// Reply implements Sink.
func (d *freightDriver) Reply(response *pb.Response) {
	if _, err := response.MarshalToSizedBufferVT(d.encoded[:]); err != nil || response.Error != nil {
		d.Fatal(err, response.Error)
	}
	d.responseCount++
}

// ReplyWithValue implements ReadSink.
func (d *freightDriver) ReplyWithValue(response *pb.Response) { d.Reply(response) }

func newFreightKey(table string, id int, suffix string) []byte {
	return fmt.Appendf(nil, "bench-0123abcd/%s/{%010x}%s", table, id, suffix)
}

func (d *freightDriver) addRequest(request *pb.Request) {
	request.Id = uint64(1<<20 + len(d.requests))
	d.requests, d.messageBytes = append(d.requests, wire.Marshal(request)), d.messageBytes+request.SizeVT()
}

func (d *freightDriver) addRead(key []byte) {
	request := newDirectGet(0, [][]byte{key}, &pb.ReadPoint{Timeline: testTimeline}, false)
	request.Get.Direct = d.isDirect
	d.addRequest(request)
}

// addTransaction adds the requests of one transaction, whose kind follows from number.
func (d *freightDriver) addTransaction(number int) {
	commit := &pb.CommitRequest{
		TransactionId: kv.NewTxnID(d.epoch, 0, d.env.Random()).Append(nil), ReadPoint: &pb.ReadPoint{Timeline: testTimeline}, Priority: uint64(d.epoch.Timestamp()),
	}
	put := func(key []byte, valueBytes int) {
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: make([]byte, valueBytes)})
	}
	insert := func(key []byte, valueBytes int) {
		commit.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: key}}
		put(key, valueBytes)
	}
	rewrite := func(key []byte) {
		d.addRead(key)
		commit.ReadKeys, commit.ReadPoint.Timestamp = [][]byte{key}, commit.Priority
		commit.ReadPoint.Binding = &pb.LeaderBinding{Shard: uint32(kv.ShardOfKey(key, freightShardCount)), LeaderToken: 5, PendingFetch: 1000}
		put(key, 256)
	}
	postAmounts := func() {
		for account := range max(2, 1+number%4) {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: newFreightKey("account", 1000*number+account+500, ""), Amount: 12345})
		}
	}
	switch percentile := number * 37 % 100; {
	case percentile < 55:
		rewrite(newFreightKey("shipment", number, ""))
		put(newFreightKey("event", number, "/0000000001"), 128)
	case percentile < 65:
		insert(newFreightKey("declaration", number, "/0000000001"), 1024)
		put(newFreightKey("event", number, "/0000000001"), 128)
	case percentile < 90:
		insert(newFreightKey("shipment", number, ""), 256)
		put(newFreightKey("invoice", number, ""), 256)
		postAmounts()
	default:
		rewrite(newFreightKey("invoice", number, ""))
		postAmounts()
	}
	if d.addRequest(&pb.Request{Commit: commit}); number%4 == 0 {
		d.addRead(newFreightKey("shipment", number, ""))
	}
}

// runRound takes every request to its response.
func (d *freightDriver) runRound() {
	d.responseCount, d.env.Clock = 0, d.env.Clock+time.Millisecond
	d.planRequests()
	d.gateway.Bypass.StartReads(d.reads)
	d.gateway.SubmitAll(d.calls)
	d.env.Flush(d.gateway)
	d.answerEpochFetch()
	for index := 0; index < len(d.env.Sent); index++ {
		d.answerMessage(d.env.Sent[index].Message)
	}
	d.answerEpochFetch()
	d.env.Sent = d.env.Sent[:0]
	d.env.Flush(d.gateway)
	requireEqual(d, "response count", d.responseCount, len(d.requests))
}

func (d *freightDriver) planRequests() {
	d.calls, d.reads = d.calls[:0], d.reads[:0]
	d.slots.Arena.Reset(d.messageBytes)
	for _, encoded := range d.requests {
		request, err := d.decoder.Decode(encoded)
		if err != nil {
			d.Fatal(err)
		}
		options := CallOptions{ArrivalTime: d.env.Now(), EncodedBytes: len(encoded), Slots: &d.slots}
		if read := d.gateway.Bypass.PlanRead(request, d, &options); read != nil {
			d.reads = append(d.reads, read)
		} else {
			d.calls = append(d.calls, d.gateway.NewCall(request, d, options))
		}
	}
}

func (d *freightDriver) answerMessage(message wire.Message) {
	switch request := message.(type) {
	case *wire.Read:
		d.result.RequestId = request.RequestId
		if !d.gateway.Bypass.FinishRead(&d.result, d.env.Now()) {
			d.gateway.Receive(1, &d.result)
		}
	case *wire.Prepare:
		vote := &d.vote
		vote.Shard, vote.IdHigh, vote.IdLow, vote.Fingerprint = request.Shard, request.IdHigh, request.IdLow, request.Fingerprint
		if vote.Timeline, vote.Timestamp, vote.State = testTimeline, request.StartTimestamp+1, prepared; len(request.Participants) == 0 {
			vote.State = committed
		}
		d.gateway.Receive(1, vote)
	}
}

// BenchmarkFreightCommit covers a node's work for one commit and its reads, from the encoded requests to the encoded responses, without the shards.
func BenchmarkFreightCommit(b *testing.B) {
	for _, reads := range []string{"direct", "bound"} {
		b.Run("reads="+reads, func(b *testing.B) {
			d := newFreightDriver(b, reads == "direct")
			b.ReportAllocs()
			for count := 0; b.Loop(); count++ {
				if count%freightCommitCount == 0 {
					d.runRound()
				}
			}
		})
	}
}
