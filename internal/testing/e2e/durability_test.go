package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// issueInvoiceNumber is the function of docs/develop/durability.md.
func issueInvoiceNumber(ctx context.Context, db *client.Client, requestID string) (number int, err error) {
	requestKey, counterKey := []byte("invoice/request/"+requestID), []byte("invoice/counter")
	err = db.Update(ctx, func(txn *client.Txn) error {
		issued, err := txn.Get(requestKey)
		if number, _ = strconv.Atoi(string(issued.Data)); err != nil || issued.Found {
			return err
		}
		counter, err := txn.GetForUpdate(counterKey)
		last, _ := strconv.Atoi(string(counter.Data))
		number = last + 1
		txn.Put(counterKey, []byte(strconv.Itoa(number)))
		txn.Put(requestKey, []byte(strconv.Itoa(number)))
		return err
	})
	return number, err
}

// invoiceIssuer repeats each request until it has a number.
type invoiceIssuer struct {
	group      sync.WaitGroup
	mutex      sync.Mutex
	numbers    map[string]int
	isStopping bool
}

func (i *invoiceIssuer) issueUntilStopped(ctx context.Context, db *client.Client, worker int) {
	for sequence, isStopping := 0, false; !isStopping && ctx.Err() == nil; {
		requestID := fmt.Sprintf("%d-%d", worker, sequence)
		// The short timeout makes a request repeat while its first commit still waits for the standby.
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		number, err := issueInvoiceNumber(callContext, db, requestID)
		if cancel(); err == nil {
			i.mutex.Lock()
			i.numbers[requestID], isStopping, sequence = number, i.isStopping, sequence+1
			i.mutex.Unlock()
		}
	}
}

func (i *invoiceIssuer) countNumbers() int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.numbers)
}

func (i *invoiceIssuer) waitForProgress(t *testing.T, stage string) {
	t.Helper()
	start, startTime := i.countNumbers(), time.Now()
	waitUntil(t, func() (bool, string) { return i.countNumbers() >= start+100, "100 further numbers " + stage })
	t.Logf("%s: numbers %d to %d took %v", stage, start, i.countNumbers(), time.Since(startTime).Round(time.Millisecond))
}

func TestInvoiceNumbersSurviveFailovers(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{
		ShardCount: 4, HasWitness: true, PrimaryNodeCount: 1, StandbyNodeCount: 1, AutoFailoverDelay: timing.MinAutoFailoverDelay,
	})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("policy", "set", "--prefix", "invoice/", "--durability", "standby")
	db, issuer := localclustertest.OpenClient(t, cluster), &invoiceIssuer{numbers: map[string]int{}}
	for worker := range 16 {
		issuer.group.Go(func() { issuer.issueUntilStopped(t.Context(), db, worker) })
	}
	for _, site := range []string{localcluster.East, localcluster.West} {
		c.waitForOutput("armed", "status", "--check")
		issuer.waitForProgress(t, "with the standby of "+site)
		// The witness keeps the primary committing, and the standby gets nothing.
		c.run("local", "link", "--cut")
		time.Sleep(1500 * time.Millisecond)
		c.run("local", "kill", site)
		issuer.waitForProgress(t, "after the loss of "+site)
		c.run("local", "link", "--heal")
		c.run("local", "restart", site)
		waitUntil(t, func() (bool, string) {
			output, _ := c.tryRun("reconcile", "dismiss", "--all")
			_, err := c.tryRun("status", "--check")
			return err == nil, fmt.Sprint(output, err)
		})
	}
	c.switchOver("--allow-fewer-replicas")
	issuer.waitForProgress(t, "after a switchover")
	issuer.mutex.Lock()
	issuer.isStopping = true
	issuer.mutex.Unlock()
	issuer.group.Wait()

	requestIDs := map[int]string{}
	for requestID, number := range issuer.numbers {
		require.Empty(t, requestIDs[number], "the number %d was issued twice", number)
		require.LessOrEqual(t, number, len(issuer.numbers), "the numbers have a gap")
		requestIDs[number] = requestID
		stored, err := db.Get(t.Context(), []byte("invoice/request/"+requestID))
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(number), string(stored.Data))
	}
	c.expectOutput("invoice/", "policy", "list")
}

func TestDurabilityOnProcesses(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{
		ShardCount: 4, HasWitness: true, UseTLS: true, PrimaryNodeCount: 1, StandbyNodeCount: 1, LagLimit: 2 * time.Minute,
	})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.expectOutput("No prefix has a policy", "policy", "list")
	c.expectOutput("invoice/ has the policy --durability standby", "policy", "set", "--prefix", "invoice/", "--durability", "standby")
	c.expectFailure("overlaps", "policy", "set", "--prefix", "", "--durability", "standby")
	c.expectFailure("no setting", "policy", "set", "--prefix", "a")
	c.expectFailure("2 times", "policy", "set", "--prefix", "a", "--prefix", "b", "--durability", "standby")
	c.expectFailure("has no policy", "policy", "remove", "--prefix", "a")
	c.expectOutput(`for the prefix \"invoice/\"`, "audit", "--output", "json")

	token, err := security.Directory(cluster.Config().Security.TLSDirectory).CreateToken("writer", security.RoleWrite)
	require.NoError(t, err)
	httpClient, baseURL, err := cluster.NewHTTPClient(cluster.NodeIDs()[0])
	require.NoError(t, err)
	defer httpClient.CloseIdleConnections()
	send := func(method, path, body, token string) (*http.Response, string) {
		request, err := http.NewRequestWithContext(t.Context(), method, baseURL+path, strings.NewReader(body))
		require.NoError(t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		reply, err := httpClient.Do(request)
		require.NoError(t, err)
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		return reply, string(text)
	}
	for path, expected := range map[string]string{"other?durability=standby": "standby", "invoice/1": "standby", "other": ""} {
		reply, text := send(http.MethodPut, "/v1/keys/"+path, "1", token)
		require.Equal(t, http.StatusNoContent, reply.StatusCode, text)
		require.Equal(t, expected, reply.Header.Get("Plimsoll-Durability"))
	}
	_, text := send(http.MethodPost, "/v1/Admin/ListPolicies", "", "")
	require.Contains(t, text, "DURABILITY_STANDBY")
	reply, text := send(http.MethodPost, "/v1/Admin/RemovePolicy", `{"prefix": "aW52b2ljZS8="}`, token)
	require.Equal(t, http.StatusForbidden, reply.StatusCode, text)

	c.expectOutput("with standby durability", "put", "other", "2", "--durability", "standby")
	c.expectOutput("with standby durability", "delete", "other", "--durability", "standby")
	c.expectOutput("with standby durability", "txn", "put other 3", "--durability", "standby")
	c.run("local", "link", "--cut")
	c.expectFailure("unknown", "put", "invoice/2", "1", "--timeout", "4s")
	waiting := make(chan string)
	go func() {
		output, err := c.tryRun("put", "invoice/3", "1", "--timeout", "1m")
		waiting <- fmt.Sprint(output, err)
	}()
	c.run("put", "other", "4")
	c.run("standby", "suspend")
	require.Contains(t, <-waiting, "with primary durability")
	c.run("policy", "remove", "--prefix", "invoice/")
	require.NotContains(t, c.run("put", "invoice/4", "1"), "durability")
}

func TestRepeatWithKeyOutsideDurablePrefixWaitsForStandby(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 8, PrimaryNodeCount: 1, StandbyNodeCount: 1, LagLimit: 2 * time.Minute})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("policy", "set", "--prefix", "invoice/", "--durability", "standby")
	c.run("put", "invoice/void/1", "draft")
	c.run("local", "link", "--cut")
	for index, write := range []string{"put invoice/1 due", "delete-prefix invoice/void/"} {
		key := fmt.Sprint("request/", index)
		command := []string{"txn", "--timeout", "2s", "if-absent " + key, "put " + key + " done", write}
		c.expectFailure("unknown", command...)
		c.waitForOutput("done", "get", key)
		c.expectFailure("unknown", command...)
	}
	c.run("local", "link", "--heal")
	c.expectFailure("condition failed", "txn", "--timeout", "1m", "if-absent request/0", "put invoice/1 due")
}

func TestPolicyOfPrefixWithHashTagReachesAllShards(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 8, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	c := commandLine{t: t, directory: cluster.Directory()}
	// Expiry starts only once the leader of shard 0, which has no key of this prefix, has read the catalog.
	const prefix = "event/{7}/"
	require.NotZero(t, kv.ShardOfKey([]byte(prefix), 8))
	c.run("policy", "set", "--prefix", prefix, "--ttl", "1s")
	c.run("put", prefix+"1", "loaded")
	c.waitForOutput("Rows:   0,", "usage", "--prefix", prefix)
}

func TestBackupCarriesPolicies(t *testing.T) {
	t.Parallel()
	startCluster := func(shardCount int) commandLine {
		cluster := localclustertest.Start(t, localcluster.Options{ShardCount: shardCount, PrimaryNodeCount: 1, StandbyNodeCount: 1})
		return commandLine{t: t, directory: cluster.Directory()}
	}
	source, snapshot, archive := startCluster(4), filepath.Join(t.TempDir(), "snapshot"), filepath.Join(t.TempDir(), "archive")
	source.run("policy", "set", "--prefix", "invoice/", "--durability", "standby")
	source.run("put", "invoice/1", "due")
	source.run("backup", snapshot)

	backup := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "backup", archive, "--continuous", "--segment-interval", "1s", "--dir", source.directory)
	require.NoError(t, backup.Start())
	t.Cleanup(func() { _ = backup.Wait() }) // The end of the test has killed it.
	source.waitForOutput(" to ", "restore", archive, "--list")
	undoTime := time.Now().Add(time.Second)
	time.Sleep(2 * time.Second)
	source.run("policy", "remove", "--prefix", "invoice/")
	source.run("policy", "set", "--prefix", "customs/", "--durability", "standby")
	source.run("put", "customs/1", "filed")
	source.run("delete", "--prefix", "invoice/")
	// The undo waits until the log has these commits.
	source.run("undo", archive, "--from", undoTime.Format(time.RFC3339Nano), "--to", time.Now().Format(time.RFC3339Nano), "--prefix", "invoice/")
	source.expectOutput("due", "get", "invoice/1")
	require.NotContains(t, source.run("policy", "list"), "invoice/")

	for location, prefixes := range map[string][2]string{snapshot: {"invoice/", "customs/"}, archive: {"customs/", "invoice/"}} {
		target := startCluster(2)
		target.run("restore", location)
		require.NotContains(t, target.run("policy", "list"), prefixes[1])
		target.expectOutput("with standby durability", "put", prefixes[0]+"2", "new")
	}
}

// The previous release places the catalog's keys on other shards, and a node stops at a key that is not its shard's.
func TestReleaseSurvivesCatalogReadsDuringUpgrade(t *testing.T) {
	if getReleaseVersion(t) != version.V5 {
		t.Skip("needs a deployment of 36b4e663")
	}
	previous, current := startRelease(t, "--no-standby", "--shards", "64")
	deployment, err := config.Load(filepath.Join(current.directory, config.FileName))
	require.NoError(t, err)
	for _, upgraded := range []string{"2", "3"} {
		current.run("local", "restart", upgraded)
		for _, node := range deployment.Nodes {
			endpoint := node.ClientAddress
			// The previous release has no such method, and this one refuses it.
			_, err := current.tryRun("policy", "list", "--endpoints", endpoint)
			require.Error(t, err)
			location := filepath.Join(t.TempDir(), "backup")
			current.run("backup", location, "--endpoints", endpoint)
			current.run("restore", location, "--endpoints", endpoint)
		}
		require.NotContains(t, previous.run("local", "list"), "stopped")
	}
}
