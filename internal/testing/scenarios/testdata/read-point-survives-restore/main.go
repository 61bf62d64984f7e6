// The probe has two modes. "save" commits a row, reads a snapshot, and prints the positions.
// "follow" uses those positions, and prints one line per call.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

type positions struct {
	Commit    client.Result
	ReadPoint client.ReadPoint
	Token     client.ResumeToken
}

func requireNoError(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
}

func savePositions(ctx context.Context, db *client.Client) {
	var transaction client.OneShot
	transaction.Put([]byte("invoice/1"), []byte("paid"))
	commit, err := db.Commit(ctx, &transaction)
	requireNoError(err)
	snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{})
	requireNoError(err)
	defer snapshot.Close()
	saved := positions{Commit: client.Result{CommitTimestamp: commit.CommitTimestamp, Timeline: commit.Timeline}, ReadPoint: snapshot.ReadPoint()}
	for batch, err := range db.Watch(ctx, client.WatchOptions{After: saved.ReadPoint}) {
		requireNoError(err)
		saved.Token = batch.Token
		break
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(saved))
}

// listFeedKeys returns the keys that the feed delivers until now, or its error.
func listFeedKeys(ctx context.Context, db *client.Client, options client.WatchOptions) string {
	options.EndTime = time.Now()
	var keys []string
	for batch, err := range db.Watch(ctx, options) {
		if err != nil {
			return "error: " + err.Error()
		}
		for _, transaction := range batch.Transactions {
			keys = append(keys, string(transaction.Mutations[0].Key))
		}
	}
	return fmt.Sprint("success: ", keys)
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	db, err := client.Open(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	requireNoError(err)
	if os.Args[2] == "save" {
		savePositions(ctx, db)
		return
	}
	var saved positions
	requireNoError(json.Unmarshal([]byte(os.Args[3]), &saved))
	fmt.Println("Resume", listFeedKeys(ctx, db, client.WatchOptions{Resume: saved.Token}))
	fmt.Println("After", listFeedKeys(ctx, db, client.WatchOptions{After: saved.ReadPoint}))
	if point, err := db.WaitForStandby(ctx, saved.Commit); err != nil {
		fmt.Println("WaitForStandby error:", err)
	} else {
		fmt.Printf("WaitForStandby success: commit on timeline %016x, standby on %016x\n", uint64(saved.Commit.Timeline), uint64(point.Timeline))
	}
}
