// The probe commits 60 values of 100 kB at once.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	db, err := client.Open(ctx, client.Config{Endpoints: os.Args[1:]})
	if err != nil {
		panic(err)
	}
	startTime, results, counts := time.Now(), make(chan error), map[string]int{}
	for index := range 60 {
		go func() {
			var transaction client.OneShot
			value := make([]byte, 100_000)
			rand.Read(value)
			transaction.Put(fmt.Append(nil, "row/", index), value)
			_, err := db.Commit(ctx, &transaction)
			results <- err
		}()
	}
	for range 60 {
		if err := <-results; err != nil {
			counts[fmt.Sprintf("%.130s", err)]++
		} else {
			counts["committed"]++
		}
	}
	fmt.Printf("Go after %.0f s: %v\n", time.Since(startTime).Seconds(), counts)
	if counts["committed"] != 60 {
		os.Exit(1)
	}
}
