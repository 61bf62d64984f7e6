// Command probe resets a locked account beside gRPC transactions that add to it.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 16*time.Second)
	defer cancel()
	target, account := loadNodes()[0], []byte("account/1")
	db, store := openClient(ctx, target), pb.NewKeyValueClient(dialNode(target))
	var addCount atomic.Int64
	for worker := range 4 {
		go func() {
			for keys := [][]byte{fmt.Append(nil, "shipment/", worker)}; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				owner := rand.Uint64() | 1
				read, err := store.Get(ctx, &pb.GetRequest{Keys: keys, LockOwner: owner})
				if err != nil {
					continue
				}
				commit := &pb.CommitRequest{ReadPoint: read.ReadPoint, ReadKeys: keys, LockOwner: owner, Mutations: []*pb.Mutation{
					{Kind: pb.Mutation_PUT, Key: keys[0]}, {Kind: pb.Mutation_ADD, Key: account, Amount: 1},
				}}
				if isControlRun {
					commit.Priority = read.ReadPoint.Timestamp
				}
				if _, err := store.Commit(ctx, commit); err == nil {
					addCount.Add(1)
				}
			}
		}()
	}
	time.Sleep(time.Second)
	result, err := db.UpdateWithResult(ctx, func(txn *client.Txn) error {
		_, err := txn.GetForUpdate(account)
		time.Sleep(100 * time.Millisecond)
		txn.Put(account, []byte("0"))
		return err
	})
	if err != nil {
		reportFailure("the lock's owner did not commit in %d attempts beside %d ADDs: %v", result.AttemptCount, addCount.Load(), err)
	}
	fmt.Printf("the lock's owner committed in attempt %d beside %d ADDs\n", result.AttemptCount, addCount.Load())
}
