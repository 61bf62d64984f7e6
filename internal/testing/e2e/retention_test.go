package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestShorteningNeedsAnAuditedConfirmation(t *testing.T) {
	t.Parallel()
	c := commandLine{t: t, directory: localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2}).Directory()}
	onPrefix := func(verb string, flags ...string) []string {
		return append([]string{"policy", verb, "--prefix", "customs/"}, flags...)
	}
	c.expectFailure("expected whole numbers", onPrefix("set", "--ttl", "6M")...)
	c.expectFailure("--ttl is zero", onPrefix("set", "--ttl", "0")...)
	c.expectFailure("ttl_field without ttl_ms", onPrefix("set", "--ttl-field", "filed")...)
	c.expectFailure("separated by dots", onPrefix("set", "--ttl", "1d", "--ttl-field", "$.filed")...)
	c.expectFailure("the limit is 36600 days", onPrefix("set", "--ttl", "101y")...)
	c.expectOutput("--ttl 2562d --immutable-for 1830d", onPrefix("set", "--ttl", "7y", "--immutable-for", "5y")...)
	c.expectFailure("overlaps", "policy", "set", "--prefix", "customs/2027/", "--ttl", "1s")
	c.run(onPrefix("set", "--ttl", "8y", "--immutable-for", "6y")...)

	c.expectFailure("its TTL from 2928d to 45d", onPrefix("set", "--ttl", "45d")...)
	c.expectFailure(`from the last write to the field "filed"`, onPrefix("set", "--ttl-field", "filed")...)
	c.expectFailure("its immutable period from 2196d to 1h", onPrefix("set", "--immutable-for", "1h")...)
	c.expectFailure("--confirm-shortening", onPrefix("remove")...)
	c.expectFailure("--confirm-shortening", onPrefix("remove", "--only", "immutable-for")...)
	c.expectOutput("--ttl 2928d --immutable-for 2196d", "policy", "list")

	c.run(onPrefix("set", "--ttl", "0", "--ttl-field", "filed", "--confirm-shortening")...)
	require.Regexp(t, `SetPolicy.*ttl_field.*confirm_shortening.*customs/`, c.run("audit"))
	c.expectOutput("now follows", "policy", "confirm-clock")
	c.expectOutput("no longer has the policy --ttl 1ms --ttl-field filed.", onPrefix("remove", "--only", "ttl")...)
	c.expectFailure("does not set ttl_ms", onPrefix("remove", "--only", "ttl")...)
	c.expectOutput("customs/  --immutable-for 2196d", "policy", "list")
	c.run(onPrefix("remove", "--confirm-shortening")...)
	require.Regexp(t, `RemovePolicy.*confirm_shortening.*customs/`, c.run("audit"))
}

func TestToolsObeyRetentionAndRestoreIsExempt(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 3}
	cluster := localclustertest.Start(t, options)
	c, location := commandLine{t: t, directory: cluster.Directory()}, filepath.Join(t.TempDir(), "backup")
	backup := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "backup", "--continuous", location, "--segment-interval", "200ms", "--dir", c.directory)
	require.NoError(t, backup.Start())
	t.Cleanup(func() { _ = backup.Wait() }) // The test's context has killed it.
	waitUntil(t, func() (bool, string) {
		past := time.Now().Add(-2 * time.Second).Format(time.RFC3339Nano)
		_, err := c.tryRun("undo", location, "--all-keys", "--from", past, "--to", past, "--dry-run")
		return err == nil, fmt.Sprint("the backup has no base: ", err)
	})

	// The log overwrites this row, which its replay must be able to repeat.
	c.run("put", "customs/1", "draft")
	start := time.Now()
	c.run("put", "customs/1", "filed")
	c.run("policy", "set", "--prefix", "customs/", "--immutable-for", "5y")
	c.run("policy", "set", "--prefix", "quote/", "--ttl", "0", "--ttl-field", "valid.until")
	const refusal = `immutable period of its prefix, so it cannot be changed or deleted (key "customs/1")`
	c.expectFailure(refusal, "put", "customs/1", "changed")
	c.expectFailure(refusal, "delete", "customs/1")
	c.expectFailure(refusal, "delete", "--prefix", "customs/", "--atomic")
	c.expectFailure(refusal, "delete", "--prefix", "customs/")
	c.expectFailure(refusal, "import", writeTemporaryFile(t, `{"key":"customs/1","value":"changed"}`))
	c.run("import", writeTemporaryFile(t, `{"key":"customs/2","value":"filed"}
{"key":"quote/ended","value":"{\"valid\":{\"until\":\"2020-01-01\"}}"}
{"key":"quote/open","value":"{\"valid\":{\"until\":\"2120-01-01T00:00:00Z\"}}"}
{"key":"quote/text","value":"2020-01-01"}`))

	httpClient, baseURL, err := cluster.NewHTTPClient(1)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, baseURL+"/v1/keys/customs/1", strings.NewReader("changed"))
	require.NoError(t, err)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusForbidden, response.StatusCode)
	require.Regexp(t, `"immutable": *true`, string(body))

	c.waitForFailure("not found", "get", "quote/ended")
	window := []string{"--from", start.Format(time.RFC3339Nano), "--to", time.Now().Format(time.RFC3339Nano), "--allow-partial-transactions"}
	c.waitForFailure("immutable period", append([]string{"undo", location, "--prefix", "customs/"}, window...)...)

	restored := commandLine{t: t, directory: localclustertest.Start(t, options).Directory()}
	restored.run("policy", "set", "--prefix", "customs/", "--immutable-for", "1d")
	restored.expectFailure("is already immutable", "restore", location)
	restored.run("policy", "remove", "--prefix", "customs/", "--confirm-shortening")
	restored.run("restore", location)
	restored.expectFailure(refusal, "put", "customs/1", "changed")
	require.Equal(t, c.run("policy", "list"), restored.run("policy", "list"))
	require.Equal(t, c.run("export"), restored.run("export"))
	restored.expectOutput("filed", "get", "customs/1")
	restored.run("get", "quote/open")
	restored.run("get", "quote/text")
}

func TestRetentionWithPrefixTokensDurabilityAndFeeds(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2, UseTLS: true})
	c, db := commandLine{t: t, directory: cluster.Directory()}, localclustertest.OpenClient(t, cluster)
	c.run("policy", "set", "--prefix", "customs/", "--durability", "standby", "--ttl", "1s")
	c.run("policy", "set", "--prefix", "customs/kept/", "--immutable-for", "1d")
	tokenFile := writeTemporaryFile(t, c.run("token", "create", "team", "--role", "write", "--write-prefix", "customs/"))
	c.waitForOutput("", "put", "customs/kept/1", "filed", "--token-file", tokenFile)
	c.expectFailure("immutable period", "delete", "customs/kept/1", "--token-file", tokenFile)
	c.expectFailure("needs role admin", "policy", "remove", "--prefix", "customs/kept/", "--confirm-shortening", "--token-file", tokenFile)
	c.expectFailure("needs role admin", "policy", "confirm-clock", "--token-file", tokenFile)
	// Even an administrator cannot forge an age.
	require.ErrorIs(t, db.Put(t.Context(), []byte(kv.ClockKeyPrefix+"forged"), nil), client.ErrPermissionDenied)

	var write client.OneShot
	write.Put([]byte("customs/draft"), nil)
	result, err := db.Commit(t.Context(), &write)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	start := client.ReadPoint{Timestamp: result.CommitTimestamp, Timeline: result.Timeline}
	for batch, err := range db.Watch(ctx, client.WatchOptions{After: start, IncludeSystemKeys: true}) {
		if require.NoError(t, err); len(batch.Transactions) > 0 {
			mutations := batch.Transactions[0].Mutations
			require.Len(t, mutations, 1)
			require.Equal(t, client.MutationDelete, mutations[0].Kind)
			require.Equal(t, "customs/draft", string(mutations[0].Key))
			break
		}
	}
	c.waitForFailure("not found", "get", "customs/draft", "--standby")
	c.expectOutput("filed", "get", "customs/kept/1", "--standby")
}

func TestReleaseGetsExpiryOnlyAfterFinalization(t *testing.T) {
	if getReleaseVersion(t) != version.V5 {
		t.Skip("needs a deployment of 36b4e663")
	}
	previous, current := startRelease(t, "--primary-nodes", "1", "--standby-nodes", "1")
	previous.run("put", "event/1", "old")
	current.run("local", "restart", "2")
	current.run("local", "restart", "1")
	setTTL := []string{"policy", "set", "--prefix", "event/", "--ttl", "1s"}
	current.waitForFailure("need deployment version 6", setTTL...)
	current.waitForOutput("on both sites", "upgrade", "finalize")
	current.waitForOutput("has the policy", setTTL...)
	current.waitForOutput("has the policy", "policy", "set", "--prefix", "customs/", "--immutable-for", "1d")
	previous.run("put", "customs/1", "filed")
	previous.expectFailure(`permission denied: the row is within the immutable period`, "delete", "customs/1")
	previous.waitForFailure("not found", "get", "event/1")
}

// recordRetention reads and writes keys under prefix until ctx ends, and returns their states.
func recordRetention(ctx context.Context, db *client.Client, prefix string) (states []checker.RowState) {
	record := func(key, value []byte, timestamp, version client.Timestamp) {
		state := checker.RowState{Key: string(key), Timestamp: uint64(timestamp), Version: uint64(version), End: time.Now()}
		_ = json.Unmarshal(value, &state.WriteStart) // An absent row has no time.
		states = append(states, state)
	}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		key := fmt.Appendf(nil, "%s%d", prefix, rand.IntN(100))
		if rand.IntN(4) == 0 {
			value, _ := json.Marshal(time.Now())
			var write client.OneShot
			write.Put(key, value)
			if result, err := db.Commit(ctx, &write); err == nil {
				record(key, value, result.CommitTimestamp, result.CommitTimestamp)
			}
			continue
		}
		var row client.Value
		var point client.ReadPoint
		if db.View(ctx, func(txn *client.Txn) (err error) {
			row, err = txn.Get(key)
			point = txn.ReadPoint()
			return err
		}) == nil {
			record(key, row.Data, point.Timestamp, row.Version)
		}
	}
	return states
}

func TestRetentionHistoryAmidKillsAndSwitchover(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{StandbyNodeCount: 3, StandbyReplicaCount: 3, ShardCount: 4})
	c, db := commandLine{t: t, directory: cluster.Directory()}, localclustertest.OpenClient(t, cluster)
	c.run("policy", "set", "--prefix", "event/", "--ttl", "3s")
	c.run("policy", "set", "--prefix", "customs/", "--ttl", "1s", "--immutable-for", "5s")
	rules := map[string]checker.RetentionRule{"event/": {TTL: 3 * time.Second}, "customs/": {TTL: time.Second, ImmutableFor: 5 * time.Second}}

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var recorders sync.WaitGroup
	errs := make(chan error, len(rules))
	for prefix, rule := range rules {
		recorders.Go(func() {
			counts, err := checker.CheckRetention(rule, recordRetention(ctx, db, prefix))
			if counts.ExpiryCount == 0 {
				err = errors.Join(err, fmt.Errorf("no row under %q has expired", prefix))
			}
			errs <- err
		})
	}
	waitForExpiry := func() {
		c.run("put", "event/probe", "")
		c.waitForFailure("not found", "get", "event/probe")
	}
	for _, node := range cluster.NodeIDsOf(localcluster.East) {
		require.NoError(t, cluster.Kill(node))
		waitForExpiry()
		require.NoError(t, cluster.StartNodes(t.Context(), node))
		require.NoError(t, cluster.WaitUntilSynchronized(t.Context()))
	}
	c.switchOver()
	waitForExpiry()
	stop()
	recorders.Wait()
	require.NoError(t, errors.Join(<-errs, <-errs))
	c.waitForOutput("would delete 0 rows", "delete", "--prefix", "customs/", "--dry-run")
	c.run("verify")
}
