// Command probe commits 128 single requests, and then 136 pairs whose requests share a transaction ID.
package main

import (
	"context"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	target := loadNodes()[0]
	db, store := openClient(ctx, target), pb.NewKeyValueClient(dialNode(target))
	keys := findShardKeys(db)
	for index := range 128 {
		key := fmt.Append(nil, "order/", index)
		_, err := store.Commit(ctx, &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: key}}})
		requireNoError(err)
	}
	for range 136 {
		commitPair(ctx, store, keys)
	}
}
