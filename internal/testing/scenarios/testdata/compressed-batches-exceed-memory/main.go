// The probe sends one BatchRequest of 500 KB on each of many streams, and reads no response.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/minio/minlz"
	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const connectionCount, streamsPerConnection, maxResidentMiB = 30, 100, 3000

var tokenPath = flag.String("token-file", "", "token for the prefix customs/")

func main() {
	loadCluster()
	ctx, target := newTokenContext(*tokenPath), cluster.Nodes[0]
	request, prefix := &pb.BatchRequest{}, append([]byte("customs/"), bytes.Repeat([]byte("a"), 240)...)
	for index := range 980 {
		request.Requests = append(request.Requests, &pb.Request{Id: uint64(index + 1), Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: prefix, End: append(prefix[:len(prefix):len(prefix)], 'z')}}})
	}
	if os.Getenv("CONTROL") != "1" {
		encoded, err := request.MarshalVT()
		checkSetup(err)
		compressed, err := minlz.Encode(nil, encoded, minlz.LevelBalanced)
		checkSetup(err)
		request = &pb.BatchRequest{Compressed: compressed}
	}
	for range connectionCount {
		api := pb.NewKeyValueClient(dialNode(target, grpc.WithInitialWindowSize(64<<10)))
		for range streamsPerConnection {
			go func() {
				if stream, err := api.Batch(ctx); err == nil {
					stream.Send(request)
				}
			}()
		}
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline) && getMemoryMiB(target, "VmRSS") < maxResidentMiB; {
		time.Sleep(50 * time.Millisecond)
	}
	checkPeakMemory(fmt.Sprintf("%d streams with one message of %d bytes each", connectionCount*streamsPerConnection, request.SizeVT()))
}
