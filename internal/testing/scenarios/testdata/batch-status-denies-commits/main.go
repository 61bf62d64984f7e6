// Command probe sends Adds and large Puts on Batch streams beside other large uploads,
// and checks the Error detail with which a stream ends against the Adds that have committed.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

var (
	nodeListPath  = flag.String("node-list", "", "output of local list")
	uploaderCount = flag.Int("uploaders", 100, "concurrent unary commits of 4 MiB")
)

func exitOnError(err error) {
	if err != nil {
		fmt.Println("setup error:", err)
		os.Exit(2)
	}
}

func connectToNode(address string) pb.KeyValueClient {
	channel, err := grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	exitOnError(err)
	return pb.NewKeyValueClient(channel)
}

func newPut(key string, value []byte) *pb.CommitRequest {
	return &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte(key), Value: value}}}
}

// runStream returns the Error detail of the stream's status if the stream has ended before the response to the Add.
func runStream(node pb.KeyValueClient, key string, value []byte) *pb.Error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	stream, err := node.Batch(ctx)
	exitOnError(err)
	add := &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_ADD, Key: []byte(key), Amount: 1}}}
	// Recv returns the status of a failed Send.
	_ = stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{Id: 1, Commit: add}}})
	_ = stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{Id: 2, Commit: newPut("document", value)}}})
	for {
		message, err := stream.Recv()
		for _, detail := range status.Convert(err).Details() {
			return detail.(*pb.Error)
		}
		for _, response := range message.GetResponses() {
			if response.Id == 1 {
				return nil
			}
		}
		if err != nil {
			return nil
		}
	}
}

func main() {
	flag.Parse()
	var list struct {
		Nodes []struct {
			Address string `json:"client_address"`
		}
	}
	text, err := os.ReadFile(*nodeListPath)
	exitOnError(err)
	exitOnError(json.Unmarshal(text, &list))
	address, value := list.Nodes[0].Address, make([]byte, 4<<20)
	ctx, stopUploads := context.WithCancel(context.Background())
	var uploaders sync.WaitGroup
	for index := range *uploaderCount {
		uploaders.Go(func() {
			for node := connectToNode(address); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				_, _ = node.Commit(ctx, newPut(fmt.Sprint("upload/", index%4), value))
			}
		})
	}
	node, failures := connectToNode(address), map[string]*pb.Error{}
	const streamCount = 20
	for index := range streamCount {
		time.Sleep(200 * time.Millisecond)
		key := fmt.Sprint("counter/", index)
		if failure := runStream(node, key, value[:2<<20]); failure != nil && failure.Code != pb.Error_OUTCOME_UNKNOWN {
			failures[key] = failure
		}
	}
	stopUploads()
	uploaders.Wait()
	time.Sleep(3 * time.Second)
	var committed []*pb.Error
	for key, failure := range failures {
		response, err := node.Get(context.Background(), &pb.GetRequest{Keys: [][]byte{[]byte(key)}})
		exitOnError(err)
		if response.Values[0].Found {
			committed = append(committed, failure)
		}
	}
	if len(committed) > 0 {
		fmt.Printf("%d of %d streams ended with an Error that denies any write, although their unanswered Add committed: %v\n", len(committed), streamCount, committed[0])
		os.Exit(1)
	}
	fmt.Printf("none of %d streams denied a committed Add\n", streamCount)
}
