// The probe sends two-shard commits on the listed shards to the healthy nodes 1, 2, 4 and 6. If a commit has
// no answer after 300 ms, the probe measures the time until Resolve returns its outcome on any of those nodes.
package main

import (
	"context"
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Only the first waitingWorkerCount workers wait for outcomes. The others keep up the load.
const workerCount, waitingWorkerCount = 40, 16

var shardList = flag.String("shards", "", "comma-separated shards that have a healthy majority")

// waitForOutcome starts a Resolve on another node every 300 ms, until one answers or deadline passes.
func waitForOutcome(stubs []pb.KeyValueClient, request *pb.CommitRequest, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for index := rand.IntN(len(stubs)); ctx.Err() == nil; index++ {
		go func() {
			if _, err := stubs[index%len(stubs)].Resolve(ctx, &pb.ResolveRequest{Request: request}); err == nil {
				cancel()
			}
		}()
		select {
		case <-ctx.Done():
		case <-time.After(300 * time.Millisecond):
		}
	}
}

func main() {
	nodes := loadNodes()
	db, stubs := openClient(context.Background(), nodes[0]), dialStubs(nodes[0], nodes[1], nodes[3], nodes[5])
	shards := strings.Split(*shardList, ",")
	commitLoad{
		workerCount: workerCount, pause: 80 * time.Millisecond,
		planCommit: func(int) (_ pb.KeyValueClient, mutations []*pb.Mutation) {
			for _, index := range rand.Perm(len(shards))[:2] {
				mutations = append(mutations, newRandomPut(db, func(shard int) bool { return strconv.Itoa(shard) == shards[index] }))
			}
			return stubs[rand.IntN(len(stubs))], mutations
		},
		waitForDecision: func(worker int, request *pb.CommitRequest, deadline time.Time) {
			if worker < waitingWorkerCount {
				waitForOutcome(stubs, request, deadline.Add(2*time.Second))
			} else {
				time.Sleep(100 * time.Millisecond)
			}
		},
	}.checkResolution()
}
