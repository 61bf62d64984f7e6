// Command probe kills a bulk-loading application repeatedly, and then checks that the idle cluster accepts a large Put.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

var (
	nodeListPath = flag.String("node-list", "", "output of local list")
	caPath       = flag.String("ca-file", "", "ca.crt, if the cluster uses TLS")
	tokenPath    = flag.String("token-file", "", "bearer token, if the cluster uses TLS")
	isLoader     = flag.Bool("loader", false, "run as the application")
	isControl    = flag.Bool("control", false, "let the application finish its commits before it exits")
	runCount     = flag.Int("runs", 60, "maximum number of runs of the application")
	writerCount  = flag.Int("writers", 4, "concurrent commits of the application")
	rowCount     = flag.Int("rows", 20_000, "rows per commit")
	valueBytes   = flag.Int("value-bytes", 200, "size of each value")
)

func exitOnError(err error) {
	if err != nil {
		fmt.Println("setup error:", err)
		os.Exit(2)
	}
}

func openClient() *client.Client {
	var list struct {
		Nodes []struct {
			Address string `json:"client_address"`
		}
	}
	text, err := os.ReadFile(*nodeListPath)
	exitOnError(err)
	exitOnError(json.Unmarshal(text, &list))
	config := client.Config{Endpoints: []string{list.Nodes[0].Address}, CAFile: *caPath}
	if *tokenPath != "" {
		token, err := os.ReadFile(*tokenPath)
		exitOnError(err)
		config.Token = string(token)
	}
	db, err := client.Open(context.Background(), config)
	exitOnError(err)
	return db
}

func runLoader() {
	db := openClient()
	var batch client.OneShot
	for index := range *rowCount {
		batch.Put(fmt.Appendf(nil, "row/%07d", index), make([]byte, *valueBytes))
	}
	fmt.Println("started")
	var writers sync.WaitGroup
	for range *writerCount {
		writers.Go(func() { _, _ = db.Commit(context.Background(), &batch) })
	}
	writers.Wait()
}

// putLargeValue writes to the shard of the loader's first key, whose leader has received the loader's requests.
func putLargeValue(db *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return db.Put(ctx, []byte("row/0000000"), make([]byte, client.MaxValueBytes))
}

func main() {
	if flag.Parse(); *isLoader {
		runLoader()
		return
	}
	db := openClient()
	for run := 1; run <= *runCount; run++ {
		loader := exec.Command(os.Args[0], append(slices.Clone(os.Args[1:]), "-loader")...)
		output, err := loader.StdoutPipe()
		exitOnError(err)
		exitOnError(loader.Start())
		_, err = bufio.NewReader(output).ReadString('\n')
		exitOnError(err)
		if !*isControl {
			time.Sleep(20*time.Millisecond + rand.N(100*time.Millisecond))
			_ = loader.Process.Kill()
		}
		_ = loader.Wait()
		start := time.Now()
		err = putLargeValue(db, 30*time.Second)
		fmt.Printf("run %d: Put of 4 MiB took %v: %v\n", run, time.Since(start).Round(time.Millisecond), err)
		if err == nil {
			continue
		}
		time.Sleep(30 * time.Second)
		if err = putLargeValue(openClient(), 30*time.Second); err != nil {
			fmt.Printf("60 s after run %d of the application, a new client still cannot put 4 MiB into the idle cluster: %v\n", run, err)
			os.Exit(1)
		}
	}
	fmt.Printf("a Put of 4 MiB succeeded after each of %d runs of the application\n", *runCount)
}
