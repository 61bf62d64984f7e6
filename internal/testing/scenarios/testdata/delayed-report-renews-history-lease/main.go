// The probe opens a feed on one node every 20 ms, and counts the feeds that deliver each value.
package main

import (
	"context"
	"encoding/base64"
	"flag"
	"fmt"
	"log"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

func main() {
	endpoint := flag.String("endpoint", "", "client address of the node")
	encodedToken := flag.String("token", "", "resume token")
	flag.Parse()
	token, err := base64.RawURLEncoding.DecodeString(*encodedToken)
	if err != nil {
		log.Panic(err)
	}
	connection, err := grpc.NewClient(*endpoint, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		log.Panic(err)
	}
	var mutex sync.Mutex
	var feeds sync.WaitGroup
	counts := map[string]int{}
	countResult := func(result string) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[result]++
	}
	for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		feeds.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			stream, err := pb.NewFeedClient(connection).Watch(ctx, &pb.WatchRequest{ResumeToken: token})
			for err == nil {
				var response *pb.WatchResponse
				response, err = stream.Recv()
				for _, transaction := range response.GetTransactions() {
					countResult("value=" + string(transaction.Mutations[0].Value))
				}
			}
			countResult(fmt.Sprintf("%.100s", err))
		})
	}
	feeds.Wait()
	for result, count := range counts {
		fmt.Println(count, result)
	}
}
