// Command probe resets a locked account over gRPC, beside gRPC transactions that add to it.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 21*time.Second)
	defer cancel()
	store, account := pb.NewKeyValueClient(dialNode(loadNodes()[0])), []byte("account/1")
	// runTransaction locks key, and commits mutation after duration. A retry keeps its lock_priority.
	runTransaction := func(key []byte, duration time.Duration, mutation *pb.Mutation) (attemptCount int, err error) {
		var lockPriority, priority uint64
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			attemptCount++
			owner, keys := rand.Uint64()|1, [][]byte{key}
			read, err := store.Get(ctx, &pb.GetRequest{Keys: keys, LockOwner: owner, LockPriority: lockPriority, LockHoldMs: 2000})
			if err != nil {
				continue
			}
			if lockPriority = read.LockPriority; isControlRun && priority == 0 {
				priority = read.ReadPoint.Timestamp
			}
			time.Sleep(duration)
			commit := &pb.CommitRequest{ReadPoint: read.ReadPoint, ReadKeys: keys, LockOwner: owner, Priority: priority, Mutations: []*pb.Mutation{mutation}}
			if _, err = store.Commit(ctx, commit); err == nil {
				return attemptCount, nil
			}
			_, _ = store.Get(ctx, &pb.GetRequest{Keys: keys, LockOwner: owner, Unlock: true}) // The lock also expires.
		}
		return attemptCount, ctx.Err()
	}
	var addCount atomic.Int64
	for worker := range 16 {
		go func() {
			add := &pb.Mutation{Kind: pb.Mutation_ADD, Key: account, Amount: 1}
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if _, err := runTransaction(fmt.Append(nil, "shipment/", worker), 0, add); err == nil {
					addCount.Add(1)
				}
			}
		}()
	}
	time.Sleep(time.Second)
	// One commit can succeed by chance, with a very low token.
	for index := range 5 {
		attemptCount, err := runTransaction(account, 300*time.Millisecond, &pb.Mutation{Kind: pb.Mutation_PUT, Key: account, Value: []byte("0")})
		if err != nil {
			reportFailure("the lock's owner committed %d of 5 transactions in 20 s, and the last had %d attempts beside %d ADDs", index, attemptCount, addCount.Load())
		}
	}
	fmt.Printf("the lock's owner committed 5 transactions beside %d ADDs\n", addCount.Load())
}
