// Command probe commits a request with an ID, an Add and a value of 100 kB, and sends it again beside large uploads.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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

func main() {
	endpoint := flag.String("endpoint", "", "client address of a primary node")
	uploaderCount := flag.Int("uploaders", 100, "concurrent unary commits of 4 MB")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	node := connectToNode(*endpoint)
	begin, err := node.Begin(ctx, &pb.BeginRequest{})
	exitOnError(err)
	request := &pb.CommitRequest{TransactionId: begin.TransactionId, ReadPoint: begin.ReadPoint, Mutations: []*pb.Mutation{
		{Kind: pb.Mutation_ADD, Key: []byte("balance"), Amount: 1},
		{Kind: pb.Mutation_PUT, Key: []byte("invoice"), Value: make([]byte, 100_000)},
	}}
	_, err = node.Commit(ctx, request)
	exitOnError(err)
	value := make([]byte, 4_000_000)
	for index := range *uploaderCount {
		uploader := connectToNode(*endpoint)
		upload := &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: binary.AppendUvarint([]byte("document/"), uint64(index%8)), Value: value}}}
		go func() {
			for ctx.Err() == nil {
				_, _ = uploader.Commit(ctx, upload)
				time.Sleep(10 * time.Millisecond)
			}
		}()
	}
	for range 10 {
		time.Sleep(500 * time.Millisecond)
		_, err := node.Commit(ctx, request)
		for _, detail := range status.Convert(err).Details() {
			if failure := detail.(*pb.Error); failure.Code != pb.Error_OUTCOME_UNKNOWN {
				fmt.Printf("a committed transaction got %v, which tells its caller to retry: %s\n", failure.Code, failure.Message)
				os.Exit(1)
			}
		}
	}
	fmt.Println("no repeated call advised a retry")
}
