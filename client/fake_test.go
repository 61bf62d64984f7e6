package client

import (
	"context"
	"errors"
	"maps"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const (
	fakeEpoch           = 1000
	fakeReadTimestamp   = (fakeEpoch + 1) << 16
	fakeCommitTimestamp = fakeReadTimestamp + 7
	firstTimeline       = 11
	fakePinID           = 5
	secondTimeline      = 22
	// fakePageRowCount makes every scan span several pages.
	fakePageRowCount = 3
	testTimeout      = 60 * time.Second
)

// noResponse makes a fake node leave a request unanswered.
var noResponse = &pb.Response{}

// script overrides the default response to a request, unless it returns nil.
type script func(node *fakeNode, request *pb.Request) *pb.Response

// fakeCluster is a set of gRPC servers on loopback that answer from a constant
// set of rows. Its mutex guards the nodes too, and is held while a script runs.
type fakeCluster struct {
	mutex  sync.Mutex
	nodes  []*fakeNode
	rows   map[string]string
	script script
	// received holds every request except probes, unless discardRequests is set.
	received        []receivedRequest
	discardRequests bool
	batchCount      int
}

type receivedRequest struct {
	node *fakeNode
	*pb.Request
}

type fakeNode struct {
	pb.UnimplementedKeyValueServer
	pb.UnimplementedFeedServer
	cluster  *fakeCluster
	server   *grpc.Server
	address  string
	topology *pb.GetTopologyResponse
	version  uint64
	epoch    uint64
	// A silent node receives requests and answers nothing, probes included.
	silent bool
	// breakStream ends the stream in place of the next response.
	breakStream bool
	// terms, unless it is nil, answers the term probes.
	terms         *pb.ReplicaTerms
	acceptsFanOut bool
	watchErrors   []pb.Error_Code
}

// startFakeCluster starts primary nodes 1 and 2, which lead shards 0 and 1, and standby node 3.
func startFakeCluster(t testing.TB, options ...grpc.ServerOption) *fakeCluster {
	t.Helper()
	cluster := &fakeCluster{}
	var members []*pb.NodeAddress
	for id := uint32(1); id <= 3; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node := &fakeNode{cluster: cluster, address: listener.Addr().String(), version: 1, epoch: fakeEpoch}
		node.topology = &pb.GetTopologyResponse{
			DeploymentId: "fake", NodeId: id, Role: pb.SiteRole_PRIMARY, Timelines: []uint64{firstTimeline}, ShardLeaders: []uint32{1, 2},
		}
		node.server = grpc.NewServer(append(options, grpc.ForceServerCodecV2(grpccodec.Codec{}), grpc.MaxRecvMsgSize(kv.MaxMessageBytes))...)
		pb.RegisterKeyValueServer(node.server, node)
		pb.RegisterFeedServer(node.server, node)
		go func() { _ = node.server.Serve(listener) }()
		t.Cleanup(node.server.Stop)
		cluster.nodes = append(cluster.nodes, node)
		members = append(members, &pb.NodeAddress{Id: id, ClientAddress: node.address})
	}
	cluster.modify(func() {
		for _, node := range cluster.nodes {
			node.topology.Nodes = members
		}
		cluster.nodes[2].topology.Role, cluster.nodes[2].topology.ShardLeaders = pb.SiteRole_STANDBY, []uint32{3, 3}
	})
	return cluster
}

// openClient connects through the first node and waits until all three are discovered.
func (cluster *fakeCluster) openClient(t testing.TB, config Config) *Client {
	t.Helper()
	config.Endpoints = []string{cluster.nodes[0].address}
	db, err := Open(newTestContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	waitUntil(t, "all nodes are connected", func() bool {
		routes := db.pool.routes.Load()
		return len(routes.primary.connections) == 2 && len(routes.standby.connections) == 1
	})
	return db
}

func startScriptedClient(t testing.TB, responses script) (*fakeCluster, *Client) {
	t.Helper()
	cluster := startFakeCluster(t)
	cluster.modify(func() { cluster.script = responses })
	return cluster, cluster.openClient(t, Config{})
}

func (cluster *fakeCluster) modify(change func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	change()
}

func (cluster *fakeCluster) listRequests(matches func(*pb.Request) bool) (requests []receivedRequest) {
	cluster.modify(func() {
		requests = slices.DeleteFunc(slices.Clone(cluster.received), func(r receivedRequest) bool { return !matches(r.Request) })
	})
	return requests
}

func isCommit(request *pb.Request) bool  { return request.Commit != nil }
func isResolve(request *pb.Request) bool { return request.Resolve != nil }
func isGet(request *pb.Request) bool     { return request.Get != nil }

// setRole requires the cluster's mutex.
func (node *fakeNode) setRole(role pb.SiteRole, timelines ...uint64) {
	node.topology.Role, node.topology.Timelines = role, timelines
	node.version++
}

func (node *fakeNode) Batch(stream grpc.BidiStreamingServer[pb.BatchRequest, pb.BatchResponse]) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		reply, broken := node.answerBatch(message)
		if broken {
			return context.Canceled
		}
		if len(reply.Responses) > 0 || reply.TermProbe != 0 {
			if err := stream.Send(reply); err != nil {
				return err
			}
		}
	}
}

func (node *fakeNode) answerBatch(message *pb.BatchRequest) (reply *pb.BatchResponse, broken bool) {
	node.cluster.mutex.Lock()
	defer node.cluster.mutex.Unlock()
	node.cluster.batchCount++
	reply = &pb.BatchResponse{AcceptsFanOut: node.acceptsFanOut}
	if node.terms != nil {
		reply.TermProbe, reply.ReplicaTerms = message.TermProbe, node.terms
	}
	for _, request := range message.Requests {
		if response := node.answer(request); response != noResponse && !node.silent {
			response.Id = request.Id
			reply.Responses = append(reply.Responses, response)
		}
	}
	reply.Epoch, reply.TopologyVersion = node.epoch, node.version
	broken, node.breakStream = node.breakStream, false
	return reply, broken
}

func (node *fakeNode) answer(request *pb.Request) *pb.Response {
	cluster := node.cluster
	if request.GetTopology != nil {
		return &pb.Response{GetTopology: proto.CloneOf(node.topology)}
	}
	if !cluster.discardRequests {
		cluster.received = append(cluster.received, receivedRequest{node, request})
	}
	if cluster.script != nil {
		if response := cluster.script(node, request); response != nil {
			return response
		}
	}
	point := &pb.ReadPoint{Timestamp: fakeReadTimestamp, Timeline: getTimeline(node.topology), PinId: fakePinID}
	switch {
	case request.Begin != nil:
		return &pb.Response{Begin: &pb.BeginResponse{ReadPoint: point}}
	case request.Get != nil:
		response := &pb.GetResponse{ReadPoint: point}
		for _, key := range request.Get.Keys {
			value, found := cluster.rows[string(key)]
			response.Values = append(response.Values, &pb.Value{Found: found, Value: []byte(value)})
		}
		return &pb.Response{Get: response}
	case request.Scan != nil:
		return &pb.Response{Scan: cluster.scanPage(request.Scan, point)}
	case request.PinSnapshot != nil:
		return &pb.Response{PinSnapshot: &pb.PinSnapshotResponse{ReadPoint: point}}
	case request.Resolve != nil:
		return &pb.Response{Resolve: &pb.ResolveResponse{}}
	default:
		return &pb.Response{Commit: &pb.CommitResponse{CommitTimestamp: fakeCommitTimestamp}}
	}
}

func (cluster *fakeCluster) scanPage(request *pb.ScanRequest, point *pb.ReadPoint) *pb.ScanResponse {
	response := &pb.ScanResponse{ReadPoint: point, Reverse: request.Reverse}
	keys := slices.Sorted(maps.Keys(cluster.rows))
	if request.Reverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if !(kv.Range{Start: request.Range.Start, End: request.Range.End}).Contains([]byte(key)) {
			continue
		}
		if len(response.Rows) == min(int(request.Limit), fakePageRowCount) {
			response.NextKey = kv.Direction(request.Reverse).GetBoundAfter(response.Rows[len(response.Rows)-1].Key)
			break
		}
		response.Rows = append(response.Rows, &pb.Row{Key: []byte(key), Value: []byte(cluster.rows[key])})
	}
	return response
}

func newErrorResponse(code pb.Error_Code) *pb.Response {
	return &pb.Response{Error: &pb.Error{Code: code, Message: "scripted"}}
}

// failCommits returns a script that answers the first count commits with failure.
func failCommits(count int, failure *pb.Error) script {
	return func(_ *fakeNode, request *pb.Request) *pb.Response {
		if request.Commit == nil || count == 0 {
			return nil
		}
		count--
		return &pb.Response{Error: failure}
	}
}

// findKeyOfShard returns a key of the given shard of a fakeCluster.
func findKeyOfShard(shard int) []byte {
	for key := []byte{'a'}; ; key[0]++ {
		if int(kv.ShardOfKey(key, 2)) == shard {
			return key
		}
	}
}

func commitPut(ctx context.Context, db *Client, key []byte) (Result, error) {
	var transaction OneShot
	transaction.Put(key, []byte("value"))
	return db.Commit(ctx, &transaction)
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

var waitUntil = poll.Poller{Timeout: testTimeout, Interval: time.Millisecond}.WaitUntil

func requireErrorKind(t testing.TB, err, kind error) *Error {
	t.Helper()
	failure, isClientError := errors.AsType[*Error](err)
	if !isClientError || !errors.Is(err, kind) {
		t.Fatalf("got error %v, expected an *Error of kind %q", err, kind)
	}
	return failure
}

func requireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}
