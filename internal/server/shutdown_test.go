package server_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestRollingRestartUnderLoadFailsNoRequest(t *testing.T) {
	t.Parallel()
	const writerCount = 8
	ctx := newContext(t)
	cluster := localclustertest.Start(t, localcluster.Options{StandbyNodeCount: 1})
	database := localclustertest.OpenClient(t, cluster)
	counterKeys := [][]byte{[]byte("first"), []byte("second"), []byte("third")}

	var isDone atomic.Bool
	var commitCount atomic.Int64
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() error {
			for !isDone.Load() {
				if err := database.Update(ctx, func(txn *client.Txn) error {
					for _, key := range counterKeys {
						txn.Add(key, 1)
					}
					return nil
				}); err != nil {
					return err
				}
				commitCount.Add(1)
			}
			return nil
		})
	}
	for _, id := range cluster.NodeIDsOf(localcluster.East) {
		requireSuccess(t, cluster.Restart(ctx, id))
		requireSuccess(t, cluster.WaitUntilSynchronized(ctx, cluster.NodeIDsOf(localcluster.East)...))
		log, err := os.ReadFile(cluster.LogPath(id))
		requireSuccess(t, err)
		if text := string(log); !strings.Contains(text, "drained") || strings.Contains(text, "stopping with") {
			t.Errorf("node %d did not hand over its leaderships and finish its requests", id)
		}
	}
	isDone.Store(true)
	requireSuccess(t, writers.Wait())

	values, err := database.GetMany(ctx, counterKeys)
	requireSuccess(t, err)
	for index, value := range values {
		if expected := fmt.Sprint(commitCount.Load()); string(value.Data) != expected {
			t.Errorf("counter %q is %q, expected %s", counterKeys[index], value.Data, expected)
		}
	}
}
