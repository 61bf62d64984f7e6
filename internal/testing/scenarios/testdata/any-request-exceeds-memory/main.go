// The probe runs one group of floods. During each it checks a second caller's progress and the node's peak memory.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	// A flood lasts for floodDuration, and then until the second caller has committed and read.
	floodDuration   = 1500 * time.Millisecond
	progressTimeout = time.Minute
	httpGroupSize   = 3
)

var (
	tokenPath       = flag.String("token-file", "customs.token", "file with a token for the prefix customs/")
	secondTokenPath = flag.String("second-token-file", "billing.token", "file with a token for the prefix billing/")
	isControl       = flag.Bool("control", false, "make one call per flood")
	groupIndex      = flag.Int("group", 0, "index of the group of floods; beyond the last, the probe prints nothing")
)

// flood is a load that connectionCount goroutines send, each on its own connection, until ctx ends.
type flood struct {
	name            string
	connectionCount int
	send            func(ctx context.Context)
}

// repeatCall runs call up to count times, until it fails or ctx ends.
func repeatCall(ctx context.Context, count int, call func() error) {
	if *isControl {
		count = 1
	}
	for ; count > 0 && ctx.Err() == nil && call() == nil; count-- {
	}
	<-ctx.Done()
}

// checkProgress returns nil once the second caller has committed, and then scanned all shards.
func checkProgress(target pb.KeyValueClient) (err error) {
	ctx, cancel := context.WithTimeout(newTokenContext(*secondTokenPath), progressTimeout)
	defer cancel()
	for ctx.Err() == nil {
		if _, err = target.Commit(ctx, &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("billing/1")}}}); err == nil {
			_, err = target.Scan(ctx, &pb.ScanRequest{Range: &pb.KeyRange{Start: []byte("billing/"), End: []byte("billing0")}})
		}
		if err == nil {
			return nil
		}
		fmt.Println("the second caller retries after:", err)
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

func runFlood(load flood, second pb.KeyValueClient) {
	ctx, cancel := context.WithCancel(newTokenContext(*tokenPath))
	begun, err := second.Begin(newTokenContext(*secondTokenPath), &pb.BeginRequest{})
	checkSetup(err)
	recentID = begun.TransactionId
	var group sync.WaitGroup
	if *isControl {
		load.connectionCount = 1
	}
	for range load.connectionCount {
		group.Go(func() { load.send(ctx) })
	}
	time.Sleep(floodDuration)
	start := time.Now()
	if err := checkProgress(second); err != nil {
		fmt.Printf("%s: the second caller is not served for %v: %v\n", load.name, progressTimeout, err)
		os.Exit(1)
	}
	trigger := fmt.Sprintf("%s, beside which the second caller took %v", load.name, time.Since(start).Round(time.Millisecond))
	cancel()
	group.Wait()
	checkPeakMemory(trigger)
}

func main() {
	loadCluster()
	second := pb.NewKeyValueClient(dialNode(cluster.Nodes[0]))
	point := writeRows(second)
	groups := slices.AppendSeq(slices.Collect(slices.Chunk(listGRPCFloods(point), 1)), slices.Chunk(listHTTPFloods(point), httpGroupSize))
	if *groupIndex < len(groups) {
		for _, load := range groups[*groupIndex] {
			runFlood(load, second)
		}
	}
}
