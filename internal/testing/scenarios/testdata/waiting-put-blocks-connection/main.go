// Command probe measures a Go client's small reads and one large Put while a chunked HTTP upload of the same caller is in progress on one node.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

var (
	nodeListPath = flag.String("node-list", "", "output of local list")
	isControl    = flag.Bool("control", false, "leave out the upload")
)

func exitOnError(err error) {
	if err != nil {
		fmt.Println("setup error:", err)
		os.Exit(2)
	}
}

// uploadCommit streams a valid JSON commit at 160 kB/s until ctx ends, which is above the minimum of 1 MiB per 10 s.
func uploadCommit(ctx context.Context, baseURL string) {
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		fmt.Fprint(writer, `{"mutations":[{"kind":"DELETE","key":"eA=="}`)
		for index := 0; ctx.Err() == nil; index++ {
			fmt.Fprintf(writer, `,{"kind":"PUT","key":"dXB4%04d","value":"%s"}`, index, strings.Repeat("A", 16000))
			time.Sleep(100 * time.Millisecond)
		}
		fmt.Fprint(writer, "]}")
	}()
	response, err := (&http.Client{Transport: &http.Transport{}}).Post(baseURL+"/v1/KeyValue/Commit", "application/json", reader)
	exitOnError(err)
	fmt.Println("upload:", response.Status)
}

func main() {
	flag.Parse()
	var list struct {
		Nodes []struct {
			Address string `json:"client_address"`
			HTTPURL string `json:"http_url"`
		}
	}
	text, err := os.ReadFile(*nodeListPath)
	exitOnError(err)
	exitOnError(json.Unmarshal(text, &list))
	db, err := client.Open(context.Background(), client.Config{Endpoints: []string{list.Nodes[0].Address}})
	exitOnError(err)
	ctx, stop := context.WithCancel(context.Background())
	var background, writers sync.WaitGroup
	if !*isControl {
		background.Go(func() { uploadCommit(ctx, list.Nodes[0].HTTPURL) })
	}
	time.Sleep(time.Second)
	keyOfShard := map[int][]byte{}
	for index := 0; len(keyOfShard) < db.ShardCount(); index++ {
		key := fmt.Appendf(nil, "key/%d", index)
		keyOfShard[db.ShardOfKey(key)] = key
	}
	var mutex sync.Mutex
	var readCount, failedReadCount int
	var putErrors []error
	for _, key := range keyOfShard {
		background.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				readContext, cancel := context.WithTimeout(context.Background(), time.Second)
				_, err := db.Get(readContext, fmt.Appendf(nil, "small/{%s}", key))
				cancel()
				mutex.Lock()
				if readCount++; err != nil {
					failedReadCount++
				}
				mutex.Unlock()
			}
		})
		writers.Go(func() {
			putContext, cancel := context.WithTimeout(context.Background(), 25*time.Second)
			defer cancel()
			if err := db.Put(putContext, key, make([]byte, 2<<20)); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				putErrors = append(putErrors, err)
			}
		})
	}
	writers.Wait()
	time.Sleep(time.Second)
	stop()
	background.Wait()
	putError := errors.Join(putErrors...)
	fmt.Printf("%d of %d small Gets failed at their deadline of 1 s, and %d of %d Puts of 2 MiB failed: %.200q\n",
		failedReadCount, readCount, len(putErrors), len(keyOfShard), fmt.Sprint(putError))
	if failedReadCount > 0 || putError != nil && !errors.Is(putError, client.ErrThrottled) {
		os.Exit(1)
	}
}
