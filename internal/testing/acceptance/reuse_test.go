package acceptance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

const (
	// apiCallTimeout is short, so that Resolve races a Commit that a fault has delayed.
	apiCallTimeout = 500 * time.Millisecond
	// apiOperationTimeout covers a Commit and its resolution.
	apiOperationTimeout = 4 * time.Second
	apiRetryInterval    = 20 * time.Millisecond
)

// apiSite has a unary gRPC client for each node of a site.
type apiSite struct {
	nodes  []pb.KeyValueClient
	random *rand.Rand
}

func connectToSites(t *testing.T, cluster *localcluster.Cluster) (sites []apiSite) {
	random := testseed.NewRandom(t)
	o := operator{t, cluster}
	settings, err := cluster.LoadClientConfig()
	o.requireNoError(err)
	for _, name := range []string{localcluster.East, localcluster.West} {
		site := apiSite{random: random}
		for _, id := range cluster.NodeIDsOf(name) {
			node, _ := cluster.Config().FindNode(id)
			connection, err := adminclient.Dial(settings, node.ClientAddress)
			o.requireNoError(err)
			t.Cleanup(func() { connection.Close() })
			site.nodes = append(site.nodes, pb.NewKeyValueClient(connection))
		}
		sites = append(sites, site)
	}
	return sites
}

// callNode calls method on a random node of site.
func callNode[Request, Response, Option any](ctx context.Context, site apiSite,
	method func(pb.KeyValueClient, context.Context, Request, ...Option) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, apiCallTimeout)
	defer cancel()
	return method(site.nodes[site.random.IntN(len(site.nodes))], ctx, request)
}

// findErrorDetail returns nil if err has no answer of a node.
func findErrorDetail(err error) *pb.Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, isError := detail.(*pb.Error); isError {
			return failure
		}
	}
	return nil
}

// requestWriter implements writer for a request of the gRPC API.
type requestWriter struct{ *pb.CommitRequest }

func (w requestWriter) Put(key, value []byte) {
	w.Mutations = append(w.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: value})
}

func (w requestWriter) Delete(key []byte) {
	w.Mutations = append(w.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: key})
}

func (w requestWriter) Add(key []byte, amount int64) {
	w.Mutations = append(w.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Amount: amount})
}

func (w requestWriter) AddBounded(key []byte, amount, minimum, maximum int64) {
	w.Mutations = append(w.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Amount: amount, Minimum: &minimum, Maximum: &maximum})
}

// reuseTransactionID sends two or three different requests with one ID, at once or in
// turn. They overlap in most of their shards. Each is recorded as a transaction of its own.
// Half of them go to all nodes of the site at once.
func (s *session) reuseTransactionID(ctx context.Context) {
	site := s.sites[s.random.IntN(len(s.sites))]
	begun, err := callNode(ctx, site, pb.KeyValueClient.Begin, &pb.BeginRequest{})
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, apiOperationTimeout)
	defer cancel()
	counters := []string{s.chooseCounter(), s.chooseCounter(), s.chooseCounter(), s.chooseCounter()}
	var calls sync.WaitGroup
	for range 2 + s.random.IntN(2) {
		request := &pb.CommitRequest{TransactionId: begun.TransactionId, ReadPoint: &pb.ReadPoint{Timeline: begun.ReadPoint.Timeline}}
		operation := s.startOperation("reuse transaction ID")
		_ = s.runAttempt(operation, nil, requestWriter{request}, func(a *attempt) error { // The body cannot fail.
			// Unlike a Client, a caller of the API does not remember the timelines that it has used.
			operation.ClientIndex = clientCount + int(a.id)
			for _, index := range s.random.Perm(len(counters))[:1+s.random.IntN(3)] {
				a.add(counters[index], 1, false)
			}
			return nil
		})
		isDuplicated := s.random.IntN(2) == 0
		calls.Go(func() {
			timestamp, failure := site.commitAndResolve(ctx, request, isDuplicated)
			result := client.Result{
				CommitTimestamp: client.Timestamp(timestamp), Timeline: client.TimelineID(begun.ReadPoint.Timeline),
				TransactionID: client.TransactionID(request.TransactionId),
			}
			if failure == nil {
				s.finishOperation(ctx, operation, result, site.checkRepeat(ctx, request, timestamp))
				return
			}
			failure.TransactionID = result.TransactionID
			s.finishOperation(ctx, operation, result, failure)
		})
		if s.random.IntN(2) == 0 {
			calls.Wait()
		}
	}
	calls.Wait()
}

// commitAndResolve follows docs/develop/api.md. Every definite error has the kind client.ErrConflict.
func (site apiSite) commitAndResolve(ctx context.Context, request *pb.CommitRequest, isDuplicated bool) (timestamp uint64, failure *client.Error) {
	gateways := []apiSite{site}
	if isDuplicated {
		gateways = nil
		for nodes := range slices.Chunk(site.nodes, 1) {
			gateways = append(gateways, apiSite{nodes, site.random})
		}
	}
	responses, errs := make([]*pb.CommitResponse, len(gateways)), make([]error, len(gateways))
	var calls sync.WaitGroup
	for index, nodes := range gateways {
		calls.Go(func() { responses[index], errs[index] = callNode(ctx, nodes, pb.KeyValueClient.Commit, request) })
	}
	calls.Wait()
	if index := slices.Index(errs, nil); index >= 0 {
		return responses[index].CommitTimestamp, nil
	}
	// The error of one duplicate says nothing about the others.
	err := errs[0]
	if detail := findErrorDetail(err); !isDuplicated && detail != nil && detail.Code != pb.Error_OUTCOME_UNKNOWN {
		return 0, &client.Error{Kind: client.ErrConflict, Message: err.Error()}
	}
	for !findErrorDetail(err).GetPermanent() && sleep(ctx, apiRetryInterval) {
		var resolved *pb.ResolveResponse
		resolved, err = callNode(ctx, site, pb.KeyValueClient.Resolve, &pb.ResolveRequest{Request: request})
		switch {
		case resolved.GetCommitted():
			return resolved.CommitTimestamp, nil
		case err == nil || findErrorDetail(err).GetCode() == pb.Error_INVALID_ARGUMENT:
			return 0, &client.Error{Kind: client.ErrConflict, Message: fmt.Sprint("resolved as not committed: ", err)}
		}
	}
	return 0, &client.Error{Kind: client.ErrOutcomeUnknown, Message: err.Error()}
}

// checkRepeat sends a request again that has committed at timestamp. The model shows if that applies it twice.
func (site apiSite) checkRepeat(ctx context.Context, request *pb.CommitRequest, timestamp uint64) error {
	if repeated, err := callNode(ctx, site, pb.KeyValueClient.Commit, request); err == nil && repeated.CommitTimestamp != timestamp {
		return fmt.Errorf("the request committed at %d, and its repeat at %d", timestamp, repeated.CommitTimestamp)
	}
	return nil
}
