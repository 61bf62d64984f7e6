// The probe runs Batch streams behind a proxy that limits each download. They read large values, commit small ones, and never stop receiving.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const clientCount, bytesPerSecond = 100, 400_000

var connectionCount, downloadedBytes, closedStreamCount, lostOutcomeCount atomic.Int64

func forwardConnection(downstream net.Conn, endpoint string) {
	defer downstream.Close()
	upstream, err := net.Dial("tcp", endpoint)
	requireNoError(err)
	defer upstream.Close()
	upstream.(*net.TCPConn).SetReadBuffer(128 << 10)
	go func() { io.Copy(upstream, downstream); upstream.Close() }()
	buffer := make([]byte, 64<<10)
	for {
		length, err := upstream.Read(buffer)
		if err != nil {
			return
		}
		if _, err := downstream.Write(buffer[:length]); err != nil {
			return
		}
		downloadedBytes.Add(int64(length))
		if !isControlRun {
			time.Sleep(time.Duration(length) * time.Second / bytesPerSecond)
		}
	}
}

func main() {
	nodes := loadNodes()
	ctx := context.Background()
	direct := openClient(ctx, nodes[0])
	value := make([]byte, 2_000_000)
	rand.Read(value)
	requireNoError(direct.Put(ctx, []byte("document"), value))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(err)
	go func() {
		for {
			downstream, err := listener.Accept()
			requireNoError(err)
			connectionCount.Add(1)
			go forwardConnection(downstream, nodes[0].ClientAddress)
		}
	}()
	var mutex sync.Mutex
	counts := map[string]int{}
	record := func(name string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[fmt.Sprintf("%s: %.150v", name, err)]++
	}
	var group sync.WaitGroup
	deadline := time.Now().Add(25 * time.Second)
	for index := range clientCount {
		store := pb.NewKeyValueClient(dialNode(node{ClientAddress: listener.Addr().String()}))
		group.Go(func() {
			for time.Now().Before(deadline) {
				streamContext, cancel := context.WithCancel(ctx)
				stream, err := store.Batch(streamContext)
				requireNoError(err)
				var unanswered, reads atomic.Int64
				go func() {
					for id := uint64(2); time.Now().Before(deadline); id += 2 {
						requests := []*pb.Request{{Id: id, Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("row/" + strconv.Itoa(index)), Value: []byte("value")}}}}}
						if reads.Load() < 3 {
							reads.Add(1)
							requests = append(requests, &pb.Request{Id: id + 1, Get: &pb.GetRequest{Keys: [][]byte{[]byte("document")}}})
						}
						unanswered.Add(1)
						if stream.Send(&pb.BatchRequest{Requests: requests}) != nil {
							return
						}
						time.Sleep(300 * time.Millisecond)
					}
					stream.CloseSend()
				}()
				for {
					message, err := stream.Recv()
					if err != nil {
						if err != io.EOF {
							closedStreamCount.Add(1)
							lostOutcomeCount.Add(unanswered.Load())
						}
						record(fmt.Sprint("end, unanswered commits ", unanswered.Load() > 0), err)
						break
					}
					for _, response := range message.Responses {
						if response.Id%2 == 0 {
							unanswered.Add(-1)
						} else {
							reads.Add(-1)
						}
						record(fmt.Sprint([]string{"Commit", "Get"}[response.Id%2], " ", response.Error.GetCode()), nil)
					}
				}
				cancel()
			}
		})
	}
	group.Wait()
	for name, count := range counts {
		fmt.Println(count, name)
	}
	if closedStreamCount.Load() > 0 {
		reportFailure("the node ended %d streams that were receiving, with %d unanswered commits", closedStreamCount.Load(), lostOutcomeCount.Load())
	}
	fmt.Printf("every commit was answered, on %d connections with %d MB of responses\n", connectionCount.Load(), downloadedBytes.Load()/1e6)
}
