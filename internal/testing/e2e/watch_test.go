package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// watchUntilNow returns the lines of the commits that a feed has delivered so far.
func (c commandLine) watchUntilNow(arguments ...string) []string {
	c.t.Helper()
	return slices.Collect(strings.Lines(c.run(append([]string{"watch", "--until", "0s"}, arguments...)...)))
}

func getToken(t *testing.T, line string) string {
	t.Helper()
	var parsed struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(line), &parsed))
	return parsed.Token
}

// waitForChange returns the token after the first transaction that writes key.
func waitForChange(t *testing.T, database *client.Client, key string, options client.WatchOptions) (token client.ResumeToken) {
	t.Helper()
	options.Prefix = []byte(key)
	for batch, err := range database.Watch(t.Context(), options) {
		if require.NoError(t, err); len(batch.Transactions) > 0 {
			return batch.TokenAfter(0)
		}
	}
	return nil
}

func TestWatchPrintsResumesAndShares(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 4})
	c, database := commandLine{t: t, directory: cluster.Directory()}, localclustertest.OpenClient(t, cluster)
	for index := range 40 {
		var transaction client.OneShot
		transaction.Put(fmt.Appendf(nil, "row/%02d", index), []byte{0xff})
		transaction.Add([]byte("count"), -2)
		transaction.Delete(fmt.Appendf(nil, "row/%02d", index-1))
		_, err := database.Commit(t.Context(), &transaction)
		require.NoError(t, err)
	}
	waitForChange(t, database, "row/39", client.WatchOptions{StartTime: time.Unix(1, 0)})

	all := c.watchUntilNow("--since", "1h")
	for _, expected := range []string{
		`{"operation":"put","key":"row/07","value_base64":"/w=="}`, `{"operation":"add","key":"count","amount":"-2"}`, `{"operation":"delete","key":"row/06"}`,
	} {
		if len(all) != 40 || !strings.Contains(all[7], expected) {
			t.Fatalf("watch printed %q, expected 40 lines with %s in the eighth", all, expected)
		}
	}
	listTokens := func(lines []string) (tokens []string) {
		for _, line := range lines {
			tokens = append(tokens, fmt.Sprint(getToken(t, line), strings.Count(line, "operation")))
		}
		return slices.Sorted(slices.Values(tokens))
	}
	if resumed := c.watchUntilNow("--resume", getToken(t, all[29])); !slices.Equal(listTokens(resumed), listTokens(all[30:])) {
		t.Errorf("the resumed feed is %q, expected %q", resumed, all[30:])
	}
	first, second := c.watchUntilNow("--since", "1h", "--partitions", "2", "--partition", "0"), c.watchUntilNow("--since", "1h", "--partitions", "2", "--partition", "1")
	if len(first) == 0 || len(second) == 0 || !slices.Equal(listTokens(slices.Concat(first, second)), listTokens(all)) {
		t.Errorf("the partitions have %q and %q, expected each transaction whole in one of them", first, second)
	}
	if filtered := strings.Join(c.watchUntilNow("--since", "1h", "--prefix", "row/07"), ""); strings.Count(filtered, "\n") != 2 || strings.Count(filtered, "operation") != 2 {
		t.Errorf("the feed of a prefix is %s, expected one put and one delete", filtered)
	}
	snapshot := c.watchUntilNow("--snapshot")
	if len(snapshot) != 3 || !strings.Contains(snapshot[0], `"type":"row","key":"count","value":"-80"`) || !strings.Contains(snapshot[2], `"type":"resolved"`) {
		t.Errorf("the feed from a snapshot is %q, expected two rows and a resolved timestamp", snapshot)
	}
	c.waitForOutput("Change history", "status")
	c.expectFailure("is not a resume token", "watch", "--resume", "")
	c.expectFailure("is before --since", "watch", "--since", "1m", "--until", "1h")
	c.expectFailure("Partition is 2", "watch", "--partitions", "2", "--partition", "2")
	c.expectFailure("needs role read", "watch", "--token-file", writeTemporaryFile(t, c.run("token", "create", "dashboard", "--role", "monitor")))
}

func TestRevocationEndsFeed(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 1})
	c := commandLine{t: t, directory: cluster.Directory()}
	token := c.run("token", "create", "broker", "--role", "read")
	c.waitForOutput("", "scan", "--token-file", writeTemporaryFile(t, token))
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	clientConfig.TLS.Certificates, clientConfig.TLS.GetClientCertificate, clientConfig.Token = nil, nil, token
	database, err := client.Open(t.Context(), clientConfig)
	require.NoError(t, err)
	defer database.Close()
	batchCount := 0
	for _, err = range database.Watch(t.Context(), client.WatchOptions{EndTime: time.Now().Add(waitTimeout)}) {
		if batchCount++; batchCount == 1 {
			require.NoError(t, err)
			c.run("token", "revoke", "broker")
		}
	}
	if !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("the feed ended with %v, expected ErrPermissionDenied", err)
	}
}

func TestStoppedConsumerHoldsNothingBackAndExpires(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 2, Budgets: config.Budgets{LogRetention: config.MiB}})
	c, database := commandLine{t: t, directory: cluster.Directory()}, localclustertest.OpenClient(t, cluster)
	// The values exceed what the connection and the node buffer.
	const valueCount, unbufferedIndex = 20, 16
	value := make([]byte, client.MaxValueBytes)
	rand.Read(value)
	var err error
	var batch *client.ChangeBatch
	batchCount, transactionCount := 0, 0
	for batch, err = range database.Watch(t.Context(), client.WatchOptions{}) {
		if err != nil || transactionCount == valueCount {
			break
		}
		transactionCount += len(batch.Transactions)
		if batchCount++; batchCount == 1 {
			var writeTimes []time.Time
			for range valueCount {
				writeTimes = append(writeTimes, time.Now())
				require.NoError(t, database.Put(t.Context(), []byte("large"), value))
			}
			since := writeTimes[unbufferedIndex].Format(time.RFC3339Nano)
			c.waitForFailure("older than the change history", "watch", "--since", since, "--until", since, "--prefix", "none")
		}
	}
	if !errors.Is(err, client.ErrHistoryExpired) || transactionCount == 0 {
		t.Errorf("the feed ended with %v after %d transactions, expected ErrHistoryExpired after the buffered ones", err, transactionCount)
	}
}

func TestPromotionRefusesOnlyTokenAboveFork(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2})
	c, database := commandLine{t: t, directory: cluster.Directory()}, localclustertest.OpenClient(t, cluster)
	c.run("put", "kept", "1")
	confirmed := waitForChange(t, database, "kept", client.WatchOptions{StartTime: time.Unix(1, 0)})
	c.run("local", "link", "--cut")
	c.run("put", "lost", "1")
	unconfirmed := waitForChange(t, database, "lost", client.WatchOptions{Resume: confirmed, Unconfirmed: true})
	require.NoError(t, cluster.Kill(1))
	c.run("promote", "--force", "--site", localcluster.West)
	c.run("put", "later", "1")
	waitForChange(t, database, "later", client.WatchOptions{Resume: confirmed})

	c.expectFailure("is above the fork", "watch", "--resume", unconfirmed.String())
	if lines := c.watchUntilNow("--resume", confirmed.String()); len(lines) != 1 || !strings.Contains(lines[0], `"key":"later"`) {
		t.Errorf("after the promotion, the feed has %q, expected only the later commit", lines)
	}
}

func TestWatchPrintsNoUnconfirmedSnapshot(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "kept", "1")
	c.expectOutput(`"key":"kept"`, "watch", "--snapshot", "--until", "0s")
	c.run("local", "link", "--cut")
	c.run("put", "lost", "1")
	c.expectOutput(`"key":"lost"`, "watch", "--snapshot", "--until", "0s", "--unconfirmed")

	var output string
	var err error
	var consumer sync.WaitGroup
	waitForFeedCount := func(expected float64) {
		waitUntil(t, func() (bool, string) {
			count, err := cluster.FetchMetric(1, "feeds")
			return err == nil && count == expected, fmt.Sprintf("node 1 has %v feeds, expected %v, error %v", count, expected, err)
		})
	}
	waitForFeedCount(0)
	consumer.Go(func() { output, err = c.tryRun("watch", "--snapshot", "--until", "0s") })
	// The consumer opens its feed after it has pinned the snapshot.
	waitForFeedCount(1)
	require.NoError(t, cluster.Kill(1))
	c.run("promote", "--force", "--site", localcluster.West)
	consumer.Wait()
	if err == nil || !strings.Contains(err.Error(), "is above the fork") || strings.Contains(output, `"type":"row"`) {
		t.Errorf("watch printed %q and returned %v, expected no row and a position above the fork", output, err)
	}
}
