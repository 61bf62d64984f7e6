//go:build slow

package conformance

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var isGoDriver = flag.Bool("go-driver", false, "run as the driver of the Go client")

func TestMain(m *testing.M) {
	if flag.Parse(); *isGoDriver {
		runGoDriver()
		return
	}
	m.Run()
}

// listDriverCommands returns the shell command of each client's driver.
func listDriverCommands() map[string]string {
	commands := map[string]string{"go": fmt.Sprintf("%q -go-driver", os.Args[0])}
	for _, variable := range os.Environ() {
		if assignment, isDriver := strings.CutPrefix(variable, "PLIMSOLL_DRIVER_"); isDriver {
			name, command, _ := strings.Cut(assignment, "=")
			commands[strings.ToLower(name)] = command
		}
	}
	return commands
}

// fixture is one client and its own deployment.
type fixture struct {
	*driver
	cluster       *deployment
	driverCommand string
}

// runForEachClient gives each client a deployment of its own, and opens it.
func runForEachClient(t *testing.T, options localcluster.Options, run func(*testing.T, fixture)) {
	t.Helper()
	for name, command := range listDriverCommands() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixture{startDriver(t, command), startDeployment(t, options), command}
			f.requireSuccess(t, f.cluster.openRequest)
			run(t, f)
		})
	}
}

func TestConformance(t *testing.T) {
	runForEachClient(t, localcluster.Options{StandbyReplicaCount: 3}, func(t *testing.T, f fixture) {
		t.Helper()
		t.Run("InvalidToken", f.testInvalidToken)
		t.Run("InvalidAuthority", f.testInvalidAuthority)
		t.Run("Addresses", f.testAddresses)
		t.Run("KeyFormats", f.testKeyFormats)
		t.Run("LongTimeout", f.testLongTimeout)
		t.Run("Close", f.testClose)
		t.Run("ByteOrder", f.testByteOrder)
		t.Run("Integers", f.testIntegers)
		t.Run("ReadYourWrites", f.testReadYourWrites)
		t.Run("Pages", f.testPages)
		t.Run("Shards", f.testShards)
		t.Run("Conditions", f.testConditions)
		t.Run("Retention", f.testRetention)
		t.Run("Contention", f.testContention)
		t.Run("ContendedOverwrites", f.testContendedOverwrites)
		t.Run("QueueHead", f.testQueueHead)
		t.Run("ManyRanges", f.testManyRanges)
		t.Run("ManyKeys", f.testManyKeys)
		t.Run("Snapshots", f.testSnapshots)
		t.Run("Feed", f.testFeed)
		t.Run("DroppedReplies", f.testDroppedReplies)
		t.Run("Faults", f.testFaults)
		t.Run("LargeValues", f.testLargeValues)
	})
}

func (f fixture) testInvalidToken(t *testing.T) {
	open := f.cluster.openRequest
	open.Token += "x"
	reply := startDriver(t, f.driverCommand).sendRequest(open)
	require.Equal(t, "permission_denied", reply.Error, reply.Message)
}

// testInvalidAuthority requires that a client neither falls back to plaintext nor to the system's authorities.
func (f fixture) testInvalidAuthority(t *testing.T) {
	paths := []string{""}
	for _, content := range []string{"", "\x00\x00", "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"} {
		path := filepath.Join(t.TempDir(), "ca.crt")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		paths = append(paths, path)
	}
	open, unconnected := f.cluster.openRequest, startDriver(t, f.driverCommand)
	for _, open.CAFile = range paths {
		reply := unconnected.sendRequest(open)
		require.Equal(t, "invalid_argument", reply.Error, "ca_file %q: %s", open.CAFile, reply.Message)
	}
}

func (f fixture) testByteOrder(t *testing.T) {
	var puts [2][]step
	var pairs []string
	for index, suffix := range []string{"", "\x00", "\x00\x00", "A", "a", "\x7f", "\x80", "\xc3\x28", "\xff", "\xff\xff"} {
		puts[index%2], pairs = append(puts[index%2], newPut("order/"+suffix, suffix)), append(pairs, "order/"+suffix+"="+suffix)
	}
	ascending := strings.Join(pairs, " ")
	slices.Reverse(pairs)
	scans := []step{newScan("order/", 0, false), newScan("order/", 0, true)}
	f.runSteps(t, "commit", puts[0]...)
	// The client merges its buffered writes with the stored rows.
	requireReads(t, f.runSteps(t, "update", slices.Concat(puts[1], scans)...), ascending, strings.Join(pairs, " "))
	requireReads(t, f.runSteps(t, "view", scans...), ascending, strings.Join(pairs, " "))
}

func (f fixture) testIntegers(t *testing.T) {
	const expected = "max=9223372036854775807 min=-9223372036854775808 odd=9007199254740993"
	get := newGet("max", "min", "odd")
	f.runSteps(t, "commit", newAdd("max", math.MaxInt64-1), newAdd("odd", 1<<53))
	requireReads(t, f.runSteps(t, "update", newAdd("max", 1), newAdd("min", math.MinInt64), newAdd("odd", 1), get), expected)
	f.requireError(t, "invalid_argument", "commit", newAdd("max", 1))
	f.requireError(t, "invalid_argument", "update", newAdd("min", -1), get, step{Op: "fail"})
	for _, malformed := range []string{"", " 1", "1_0", "1.0", "١", "9223372036854775808"} {
		f.requireError(t, "invalid_argument", "update", newPut("odd", malformed), newAdd("odd", -1), get, step{Op: "fail"})
	}
	overdraft := step{Op: "add", Key: []byte("odd"), Amount: -(1<<53 + 2), Bounded: true, Maximum: math.MaxInt64}
	require.Equal(t, overdraft.Key, f.requireError(t, "condition_failed", "update", overdraft).Key)
	requireReads(t, f.runSteps(t, "view", get), expected)
}

func (f fixture) testReadYourWrites(t *testing.T) {
	f.runSteps(t, "commit", newPut("w/a", "1"), newPut("w/b", "2"), newPut("w/c", "3"), newPut("w/d", "4"), newPut("w/f", "6"))
	const expected = "w/a=11 w/d=7 w/f=6 w/g="
	requireReads(t, f.runSteps(t, "update",
		newAdd("w/a", 10), newStep("delete", "w/b", ""), newPut("w/e", "5"), newRangeDelete("w/c", "w/f"), newAdd("w/d", 7), newPut("w/g", ""),
		newGet("w/a", "w/b", "w/c", "w/d", "w/e", "w/f", "w/g"), newScan("w/", 0, false), newScan("w/", 2, false), newScan("w/", 3, true),
	), expected, expected, "w/a=11 w/d=7", "w/g= w/f=6 w/d=7")
	requireReads(t, f.runSteps(t, "view", newScan("w/", 0, false)), expected)
	f.requireError(t, "application", "update", step{Op: "fail"})
	f.requireError(t, "invalid_argument", "view")
}

func (f fixture) testPages(t *testing.T) {
	const rowCount, limit = 2500, 1100
	var puts []step
	var pairs []string
	for index := range rowCount {
		key := fmt.Sprintf("page/%04d", index)
		puts, pairs = append(puts, newPut(key, "")), append(pairs, key+"=")
	}
	f.runSteps(t, "commit", puts...)
	for _, reverse := range []bool{false, true} {
		reply := f.runSteps(t, "view", newScan("page/", 0, reverse), newScan("page/", limit, reverse))
		requireReads(t, reply, strings.Join(pairs, " "), strings.Join(pairs[:limit], " "))
		slices.Reverse(pairs)
	}
	f.runSteps(t, "commit", newRangeDelete("page/0001", "page/2499"))
	requireReads(t, f.runSteps(t, "view", newScan("page/", 0, false)), "page/0000= page/2499=")
}

func (f fixture) testConditions(t *testing.T) {
	version := f.runSteps(t, "commit", newPut("present", "1")).Timestamp
	require.Equal(t, [][]row{{{[]byte("present"), []byte("1"), version}}}, f.runSteps(t, "view", newGet("present")).Reads)
	for _, condition := range []step{
		newStep("require_absent", "present", ""), newStep("require_present", "absent", ""), newStep("require_value", "present", "2"),
		newStep("require_value", "absent", ""), {Op: "require_version", Key: []byte("present"), Version: version + 1},
	} {
		require.Equal(t, condition.Key, f.requireError(t, "condition_failed", "commit", condition).Key)
	}
	f.runSteps(t, "commit", newStep("require_absent", "absent", ""), newStep("require_present", "present", ""), newStep("require_value", "present", "1"),
		step{Op: "require_version", Key: []byte("present"), Version: version}, newPut("present", "2"))
	requireReads(t, f.runSteps(t, "view", newGet("present")), "present=2")
}

// testContention requires that concurrent updates all commit, and that each observes a different number of predecessors.
func (f fixture) testContention(t *testing.T) {
	const writerCount = 8
	for name, buildSteps := range map[string]func(index int) []step{
		"optimistic": func(int) []step { return []step{newStep("append", "hot/a", "x")} },
		"locked":     func(int) []step { return []step{newGet("cold"), newLock("hot/b"), newStep("append", "hot/b", "x")} },
		"phantom": func(index int) []step {
			return []step{newScan("hot/c/", 0, index%2 == 0), newPut(fmt.Sprint("hot/c/", index), "x")}
		},
	} {
		replies := make(chan response, writerCount)
		for index := range writerCount {
			go func() { replies <- f.sendRequest(request{Op: "update", Steps: buildSteps(index)}) }()
		}
		var expected, actual [writerCount]int
		for index := range writerCount {
			reply := <-replies
			require.Empty(t, reply.Error, "%s: %s", name, reply.Message)
			expected[index] = index
			for _, read := range reply.Reads[len(reply.Reads)-1] {
				actual[index] += len(read.Value)
			}
		}
		require.ElementsMatch(t, expected, actual, name)
	}
}

// testContendedOverwrites makes clients lock a key that they do not read. The last commit must win on every shard.
func (f fixture) testContendedOverwrites(t *testing.T) {
	const writerCount = 48
	keys := []string{"overwritten/a", "overwritten/b", "overwritten/c", "overwritten/d"}
	replies := make([]response, writerCount)
	var writers sync.WaitGroup
	for index := range writerCount {
		steps := []step{newAdd("overwritten/count", 1)}
		for _, key := range keys {
			steps = append(steps, newPut(key, fmt.Sprint(index)))
		}
		writers.Go(func() {
			replies[index] = f.sendRequest(request{Op: []string{"update", "commit"}[index%2], Steps: steps})
		})
	}
	writers.Wait()
	lastIndex := 0
	for index, reply := range replies {
		require.Empty(t, reply.Error, reply.Message)
		if reply.Timestamp > replies[lastIndex].Timestamp {
			lastIndex = index
		}
	}
	expected := strings.Join(keys, fmt.Sprintf("=%d ", lastIndex)) + fmt.Sprint("=", lastIndex)
	requireReads(t, f.runSteps(t, "view", newGet(keys...), newGet("overwritten/count")), expected, fmt.Sprint("overwritten/count=", writerCount))
}

func (f fixture) testSnapshots(t *testing.T) {
	for _, standby := range []bool{false, true} {
		commit := f.runSteps(t, "commit", newPut("pinned", "old"))
		f.requireSuccess(t, request{Op: "wait_for_standby", position: commit.position})
		steps := []step{newGet("pinned"), newScan("pinned", 0, true)}
		requireReads(t, f.requireSuccess(t, request{Op: "view", Standby: standby, Steps: steps}), "pinned=old", "pinned=old")
		snapshot := f.requireSuccess(t, request{Op: "open_snapshot", Standby: standby})
		require.GreaterOrEqual(t, snapshot.Timestamp, commit.Timestamp)
		f.requireSuccess(t, request{Op: "wait_for_standby", position: f.runSteps(t, "commit", newPut("pinned", "new")).position})
		read := request{Op: "read_snapshot", Snapshot: snapshot.ID, Steps: steps}
		requireReads(t, f.requireSuccess(t, read), "pinned=old", "pinned=old")
		f.requireSuccess(t, request{Op: "close_snapshot", Snapshot: snapshot.ID})
		require.Equal(t, "closed", f.sendRequest(read).Error)
	}
}

// feedCheck compares a feed with the commits that commitNext makes.
type feedCheck struct {
	*driver
	remaining []step
	expected  []feedTransaction
	replies   chan response
}

func (f fixture) startFeedCheck(t *testing.T, prefix string) *feedCheck {
	t.Helper()
	mutations := []step{newPut(prefix+"a", "\x00\xff"), newAdd(prefix+"b", math.MinInt64+1), newStep("delete", prefix+"a", "")}
	check := &feedCheck{driver: f.driver, remaining: mutations, replies: make(chan response, 1)}
	watch := request{
		Op: "watch", position: f.runSteps(t, "commit", newPut(prefix+"earlier", "")).position,
		Prefix: []byte(prefix), Count: len(mutations), TimeoutMs: poller.Timeout.Milliseconds(),
	}
	go func() { check.replies <- f.sendRequest(watch) }()
	return check
}

func (c *feedCheck) commitNext(t *testing.T) {
	t.Helper()
	commit := c.runSteps(t, "update", newGet("unwatched"), c.remaining[0], newPut("unwatched", ""))
	c.expected, c.remaining = append(c.expected, feedTransaction{commit.Timestamp, commit.TransactionID, c.remaining[:1], ""}), c.remaining[1:]
}

func (c *feedCheck) requireDelivery(t *testing.T) {
	t.Helper()
	for len(c.remaining) > 0 {
		c.commitNext(t)
	}
	reply := <-c.replies
	require.Empty(t, reply.Error, reply.Message)
	// Formatting equates nil and empty slices.
	require.Equal(t, fmt.Sprint(c.expected), fmt.Sprint(reply.Transactions))
}

func (f fixture) testFeed(t *testing.T) { f.startFeedCheck(t, "feed/").requireDelivery(t) }

// testDroppedReplies drops the reply to a commit that is known to be applied. The client must
// report success if its timeout has not ended by then, and otherwise an unknown outcome.
func (f fixture) testDroppedReplies(t *testing.T) {
	const arrivalTimeout = time.Second
	attemptCount := 0
	for expectedError, timeout := range map[string]time.Duration{"": callTimeout, "outcome_unknown": arrivalTimeout} {
		poller.WaitUntil(t, "a commit is applied while its reply is withheld", func() (isApplied bool) {
			attemptCount++
			key, replies := fmt.Sprint("dropped/", attemptCount), make(chan response, 1)
			f.runSteps(t, "commit", newPut("connected", ""))
			f.cluster.dropReplies(func() {
				go func() {
					replies <- f.sendRequest(request{Op: "commit", Steps: []step{newAdd(key, 1)}, TimeoutMs: timeout.Milliseconds()})
				}()
				for start := time.Now(); !isApplied && time.Since(start) < arrivalTimeout; time.Sleep(poller.Interval) {
					isApplied = f.cluster.hasKey(t, key)
				}
				if expectedError != "" {
					poller.WaitUntil(t, "the commit times out", func() bool { return len(replies) > 0 })
				}
			})
			if reply := <-replies; isApplied {
				require.Equal(t, expectedError, reply.Error, reply.Message)
				require.Len(t, reply.TransactionID, len(client.TransactionID{}))
				requireReads(t, f.runSteps(t, "view", newGet(key)), key+"=1")
			}
			return isApplied
		})
	}
}

func (f fixture) testLargeValues(t *testing.T) {
	value := make([]byte, client.MaxValueBytes)
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	keys := []string{"large/a", "large/" + strings.Repeat("b", client.MaxKeyBytes-len("large/"))}
	f.runSteps(t, "commit", newPut(keys[0], string(value)))
	f.runSteps(t, "update", newPut(keys[1], string(value)))
	for _, read := range []step{newGet(keys...), newScan("large/", 0, false)} {
		rows := slices.Concat(f.runSteps(t, "view", read).Reads...)
		require.Len(t, rows, len(keys))
		for index, actual := range rows {
			require.True(t, string(actual.Key) == keys[index] && bytes.Equal(actual.Value, value), "row %d of the %s differs", index, read.Op)
		}
	}
	f.requireError(t, "limit_exceeded", "commit", newPut(keys[0], string(value)+"x"))
	f.requireError(t, "limit_exceeded", "update", newPut(keys[1]+"x", ""))
}
