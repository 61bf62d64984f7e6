// The probe prints "ready" just before it iterates over a feed without a start, and then the key of each transaction.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	db, err := client.Open(context.Background(), client.Config{Endpoints: os.Args[1:]})
	if err != nil {
		fmt.Println("error:", err)
		os.Exit(2)
	}
	fmt.Println("ready")
	for batch, err := range db.Watch(context.Background(), client.WatchOptions{Prefix: []byte("order/")}) {
		if err != nil {
			fmt.Println("error:", err)
			return
		}
		for _, transaction := range batch.Transactions {
			fmt.Println(string(transaction.Mutations[0].Key))
		}
	}
}
