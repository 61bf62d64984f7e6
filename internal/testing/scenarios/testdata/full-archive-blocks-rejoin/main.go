// The probe commits transactions with unique keys, and appends the name of each acknowledged one to a file.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	endpoints := flag.String("endpoints", "", "client addresses")
	prefix := flag.String("prefix", "a", "prefix of the transaction names")
	count := flag.Int("count", 1000, "transactions to attempt")
	padding := flag.Int("padding", 20000, "bytes written to a shared key")
	duration := flag.Duration("duration", time.Minute, "time limit")
	interval := flag.Duration("interval", 0, "delay between a worker's transactions")
	output := flag.String("output", "acknowledged", "file of acknowledged names")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	db, err := client.Open(ctx, client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	file, _ := os.OpenFile(*output, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	var next, acknowledgedCount atomic.Int64
	var lastError atomic.Value
	var group sync.WaitGroup
	for range 8 {
		group.Add(1)
		go func() {
			defer group.Done()
			value := make([]byte, *padding)
			for index := next.Add(1); index <= int64(*count) && ctx.Err() == nil; index = next.Add(1) {
				name := fmt.Sprintf("%s%d", *prefix, index)
				var transaction client.OneShot
				for part := range 3 {
					transaction.Put(fmt.Appendf(nil, "t/%s/%d", name, part), []byte(name))
				}
				rand.Read(value)
				transaction.Put(fmt.Appendf(nil, "pad/%d", index%64), value)
				callContext, cancel := context.WithTimeout(ctx, 10*time.Second)
				if _, err := db.Commit(callContext, &transaction); err == nil {
					acknowledgedCount.Add(1)
					fmt.Fprintln(file, name)
				} else {
					lastError.Store(err.Error())
				}
				cancel()
				time.Sleep(*interval)
			}
		}()
	}
	group.Wait()
	fmt.Println("acknowledged", acknowledgedCount.Load(), "last error:", lastError.Load())
}
