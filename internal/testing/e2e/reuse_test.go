package e2e

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// apiCaller makes unary gRPC calls to one node.
type apiCaller struct {
	pb.KeyValueClient
	t          *testing.T
	shardCount int
}

func connectToNode(t *testing.T, cluster *localcluster.Cluster, id kv.NodeID) apiCaller {
	t.Helper()
	settings, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	node, _ := cluster.Config().FindNode(id)
	connection, err := adminclient.Dial(settings, node.ClientAddress)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return apiCaller{pb.NewKeyValueClient(connection), t, cluster.Config().ShardCount}
}

func (c apiCaller) fetchTransactionID() (id []byte) {
	waitUntil(c.t, func() (bool, string) {
		response, err := c.Begin(c.t.Context(), &pb.BeginRequest{})
		id = response.GetTransactionId()
		return err == nil, fmt.Sprint(err)
	})
	return id
}

// newAddRequest returns a request that adds 1 to a new key on each of shards. name distinguishes the requests with one id.
func (c apiCaller) newAddRequest(id []byte, name string, shards ...kv.ShardID) *pb.CommitRequest {
	request := &pb.CommitRequest{TransactionId: id}
	for number := 0; len(request.Mutations) < len(shards); number++ {
		if key := fmt.Appendf(nil, "%x/%s/%d", id, name, number); kv.ShardOfKey(key, c.shardCount) == shards[len(request.Mutations)] {
			request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Amount: 1})
		}
	}
	return request
}

// isApplied requires request to be applied once on all of its shards, or on none.
func (c apiCaller) isApplied(request *pb.CommitRequest) bool {
	c.t.Helper()
	get := &pb.GetRequest{}
	for _, mutation := range request.Mutations {
		get.Keys = append(get.Keys, mutation.Key)
	}
	var values []*pb.Value
	waitUntil(c.t, func() (bool, string) {
		response, err := c.Get(c.t.Context(), get)
		values = response.GetValues()
		return err == nil, fmt.Sprint(err)
	})
	if slices.ContainsFunc(values, func(value *pb.Value) bool {
		return value.Found != values[0].Found || value.Found && string(value.Value) != "1"
	}) {
		c.t.Fatalf("the request {%v} has left the values %v", request, values)
	}
	return values[0].Found
}

// commitInBatch sends request as a first transmission, and returns its error or nil.
func (c apiCaller) commitInBatch(request *pb.CommitRequest) *pb.Error {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	stream, err := c.Batch(ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{Id: 1, Commit: request}}}))
	for {
		batch, err := stream.Recv()
		require.NoError(c.t, err)
		if len(batch.Responses) > 0 {
			return batch.Responses[0].Error
		}
	}
}

// commitAndVerify requires the answers of Commit and Resolve to agree with the data.
func (c apiCaller) commitAndVerify(request *pb.CommitRequest) (isApplied bool) {
	c.t.Helper()
	_, err := c.Commit(c.t.Context(), request)
	return c.verifyAnswers(request, err)
}

func (c apiCaller) verifyAnswers(request *pb.CommitRequest, commitErr error) (isApplied bool) {
	c.t.Helper()
	var resolved *pb.ResolveResponse
	waitUntil(c.t, func() (isFinal bool, description string) {
		var err error
		resolved, err = c.Resolve(c.t.Context(), &pb.ResolveRequest{Request: request})
		return err == nil || status.Code(err) == codes.InvalidArgument, fmt.Sprint(err)
	})
	isApplied = c.isApplied(request)
	if resolved.GetCommitted() != isApplied || commitErr == nil && !isApplied {
		c.t.Fatalf("the request {%v} got the error %v and resolved as {%v}, but isApplied is %t", request, commitErr, resolved, isApplied)
	}
	return isApplied
}

// commitWithNewID repeats a request for shards until it has committed.
func (c apiCaller) commitWithNewID(shards ...kv.ShardID) (request *pb.CommitRequest) {
	c.t.Helper()
	waitUntil(c.t, func() (bool, string) {
		request = c.newAddRequest(c.fetchTransactionID(), "first", shards...)
		return c.commitAndVerify(request), "no request has committed"
	})
	return request
}

func TestReusedTransactionIDNeverSplitsARequest(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 4})
	callers := []apiCaller{connectToNode(t, cluster, 1), connectToNode(t, cluster, 2)}
	shardSets := [][]kv.ShardID{{0}, {0, 1}, {1, 2}, {0, 1, 2}}
	for _, firstShards := range shardSets {
		for _, secondShards := range shardSets {
			isOverlapping := slices.ContainsFunc(firstShards, func(shard kv.ShardID) bool { return slices.Contains(secondShards, shard) })
			first := callers[0].commitWithNewID(firstShards...)
			if callers[1].commitAndVerify(callers[1].newAddRequest(first.TransactionId, "second", secondShards...)) && isOverlapping {
				t.Fatalf("one ID committed on the shards %v and then on %v", firstShards, secondShards)
			}
			callers[1].commitAndVerify(first)

			id := callers[0].fetchTransactionID()
			requests := []*pb.CommitRequest{callers[0].newAddRequest(id, "first", firstShards...), callers[1].newAddRequest(id, "second", secondShards...)}
			errs := make([]error, len(requests))
			var group sync.WaitGroup
			for index, request := range requests {
				group.Go(func() { _, errs[index] = callers[index].Commit(t.Context(), request) })
			}
			group.Wait()
			for index, request := range requests {
				callers[index].verifyAnswers(request, errs[index])
			}
		}
	}
}

func TestReusedTransactionIDAcrossForcedFailover(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 4, HasWitness: true})
	c, east, west := commandLine{t: t, directory: cluster.Directory()}, connectToNode(t, cluster, 1), connectToNode(t, cluster, cluster.NodeIDsOf("west")[0])
	c.run("standby", "suspend")
	c.run("local", "link", "--cut")
	var first *pb.CommitRequest
	waitUntil(t, func() (bool, string) {
		first = east.commitWithNewID(0, 1)
		return east.commitAndVerify(east.newAddRequest(first.TransactionId, "second", 2, 3)), "the request on other shards has not committed"
	})
	c.expectOutput("is the primary", "promote", "--force")
	waitUntil(t, func() (bool, string) {
		failure := west.commitInBatch(first)
		if failure == nil {
			t.Fatal("the repeat of a lost request has committed a second time")
		}
		return failure.Code == pb.Error_SNAPSHOT_EXPIRED, failure.String()
	})
	begin, err := west.Begin(t.Context(), &pb.BeginRequest{})
	if err != nil {
		t.Fatal(err)
	}
	onNewTimeline := first.CloneVT()
	onNewTimeline.ReadPoint = &pb.ReadPoint{Timeline: begin.ReadPoint.Timeline}
	if _, err := west.Commit(t.Context(), onNewTimeline); status.Code(err) != codes.OutOfRange {
		t.Fatalf("the repeat of a lost request on the new timeline returned %v, expected the code OutOfRange", err)
	}
	// A unary call may be a resend, so its error must not advise a new attempt.
	_, err = west.Commit(t.Context(), first)
	require.Equal(t, codes.Unknown, status.Code(err), "the unary repeat of a lost request returned %v", err)

	c.run("local", "link", "--heal")
	c.run("rejoin")
	id := hex.EncodeToString(first.TransactionId)
	waitUntil(t, func() (bool, string) {
		listing := c.run("reconcile", "list")
		return strings.Count(listing, "-"+id+"-") == 2 && strings.Contains(listing, "(0 incomplete)"), listing
	})
	c.expectFailure("2 entries have the transaction ID", "reconcile", "apply", id)
	c.run("reconcile", "apply", "--all", "--include-inserts")
	if !west.isApplied(first) {
		t.Fatal("the lost request is not applied")
	}
}
