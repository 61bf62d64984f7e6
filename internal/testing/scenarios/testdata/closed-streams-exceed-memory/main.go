// The probe opens Batch streams that each read one value of 1,000,000 bytes, then send a small Get every 500 ms, and receive no response.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"time"

	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const streamCount, streamsPerConnection = 1800, 30

var isControl = flag.Bool("control", os.Getenv("CONTROL") == "1", "receive the responses")

func newGet(key string) *pb.BatchRequest {
	return &pb.BatchRequest{Requests: []*pb.Request{{Id: 1, Get: &pb.GetRequest{Keys: [][]byte{[]byte(key)}}}}}
}

func runStream(ctx context.Context, store pb.KeyValueClient) {
	stream, err := store.Batch(ctx)
	for key := "document"; err == nil; key = "absent" {
		if err = stream.Send(newGet(key)); err == nil && *isControl {
			_, err = stream.Recv()
		}
		time.Sleep(500 * time.Millisecond)
	}
}

func main() {
	loadCluster()
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	value := make([]byte, 1_000_000)
	rand.Read(value)
	store := pb.NewKeyValueClient(dialNode(cluster.Nodes[0]))
	_, err := store.Commit(ctx, &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("document"), Value: value}}})
	checkSetup(err)
	for index := range streamCount {
		if index%streamsPerConnection == 0 {
			store = pb.NewKeyValueClient(dialNode(cluster.Nodes[0], grpc.WithStaticStreamWindowSize(64<<10)))
		}
		if index%200 == 0 {
			fmt.Println(index, "streams:", getMemoryMiB(cluster.Nodes[0], "VmRSS"), "MiB")
		}
		go runStream(ctx, store)
		time.Sleep(15 * time.Millisecond)
	}
	time.Sleep(time.Second)
	checkPeakMemory(fmt.Sprintf("%d streams on %d connections", streamCount, streamCount/streamsPerConnection))
}
