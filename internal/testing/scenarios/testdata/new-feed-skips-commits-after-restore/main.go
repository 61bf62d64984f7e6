// The probe starts a feed once the marker file exists, and prints its keys.
package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	db, err := client.Open(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		panic(err)
	}
	time.Sleep(2 * time.Second)
	fmt.Println("ready")
	for _, err := os.Stat(os.Args[2]); err != nil; _, err = os.Stat(os.Args[2]) {
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println("watching")
	for batch, err := range db.Watch(ctx, client.WatchOptions{Prefix: []byte("order/")}) {
		if err != nil {
			fmt.Println("error", err)
			return
		}
		for _, transaction := range batch.Transactions {
			fmt.Println(string(transaction.Mutations[0].Key))
		}
	}
}
