package continuous

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/undo"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
	"github.com/jinhai-freight/plimsoll/internal/testing/s3test"
)

var poller = poll.Poller{Timeout: 2 * time.Minute, Interval: 50 * time.Millisecond}

var errInjected = errors.New("injected failure")

func generateRandomBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.Read(data) // Never fails.
	return data
}

// faultyStore fails the reads of one object and, after they have taken effect, some writes.
type faultyStore struct {
	objectstore.Store
	unreadableName string
	// failingSuffix, unless nil, selects the name whose next write fails.
	failingSuffix *atomic.Pointer[string]
}

func (s faultyStore) Join(name string) objectstore.Store {
	s.Store = s.Store.Join(name)
	return s
}

func (s faultyStore) Create(ctx context.Context, name string, data []byte) error {
	return s.injectFailure(name, s.Store.Create(ctx, name, data))
}

func (s faultyStore) Stage(ctx context.Context, name string, data []byte) func() error {
	create := s.Store.Stage(ctx, name, data)
	return func() error { return s.injectFailure(name, create()) }
}

func (s faultyStore) injectFailure(name string, err error) error {
	if suffix := s.failingSuffix.Load(); suffix != nil && strings.HasSuffix(name, *suffix) && s.failingSuffix.CompareAndSwap(suffix, nil) {
		return errInjected
	}
	return err
}

func (s faultyStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == s.unreadableName && offset > 0 {
		return nil, errInjected
	}
	return s.Store.Read(ctx, name, offset, length)
}

// fixture is a deployment and the location of a continuous backup.
type fixture struct {
	job.Target
	t       *testing.T
	cluster *localcluster.Cluster
	store   faultyStore
	options Options
}

func startFixture(t *testing.T, location string, options localcluster.Options) *fixture {
	options.PrimaryNodeCount, options.ShardCount = 1, max(options.ShardCount, 3)
	f := &fixture{t: t, cluster: localclustertest.Start(t, options)}
	store, openErr := objectstore.Open(location)
	clientConfig, configErr := f.cluster.LoadClientConfig()
	require.NoError(t, errors.Join(openErr, configErr))
	f.Target, f.store = job.Target{DB: localclustertest.OpenClient(t, f.cluster), Config: clientConfig}, faultyStore{store, "", new(atomic.Pointer[string])}
	f.options = Options{
		Retention: time.Hour, BaseInterval: time.Hour, SegmentInterval: 100 * time.Millisecond,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	return f
}

var withoutStandby = localcluster.Options{OmitStandby: true}

// startBackup returns once the backup is current.
func (f *fixture) startBackup() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error)
	go func(store objectstore.Store, options Options) { result <- Run(ctx, f.DB, store, options) }(f.store, f.options)
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; !errors.Is(err, context.Canceled) {
			f.t.Errorf("the backup ended with %v", err)
		}
	})
	f.t.Cleanup(stop)
	f.waitForBackup()
	return stop
}

func (f *fixture) openArchive() *backup.Archive {
	archive, err := backup.OpenArchive(f.t.Context(), f.store)
	require.NoError(f.t, err)
	return archive
}

// waitForBackup returns a restorable point between the earlier and the later commits of the test.
func (f *fixture) waitForBackup() (point changelog.Point) {
	f.t.Helper()
	startTime := time.Now()
	minimum := f.commit(func(transaction *client.OneShot) { transaction.Delete([]byte("absent")) })
	poller.WaitForSuccess(f.t, "the backup is current", func() error {
		state, err := f.openArchive().FindState(f.t.Context(), changelog.Point{})
		if err != nil || state.Position.Timestamp < minimum || state.Position.Time.Before(startTime) {
			return errors.Join(errors.New("the backup is behind"), err)
		}
		point.Time = state.Position.Time
		return nil
	})
	return point
}

// datePoint returns the point of a commit, once the running backup has it.
func (f *fixture) datePoint(timestamp client.Timestamp) changelog.Point {
	f.t.Helper()
	f.waitForBackup()
	point := changelog.Point{Timestamp: timestamp}
	state, err := f.openArchive().FindState(f.t.Context(), point)
	require.NoError(f.t, err)
	point.CommitTime, err = state.FetchCommitTime(f.t.Context())
	require.NoError(f.t, err)
	return point
}

func (f *fixture) commit(build func(*client.OneShot)) client.Timestamp {
	f.t.Helper()
	var transaction client.OneShot
	build(&transaction)
	result, err := f.DB.Commit(f.t.Context(), &transaction)
	require.NoError(f.t, err)
	return result.CommitTimestamp
}

// writeRound changes 4 MB of rows, and counters on which a repeated or a summed replay would fail.
func (f *fixture) writeRound(round int) {
	f.commit(func(transaction *client.OneShot) {
		for index := range 400 {
			transaction.Put(fmt.Append(nil, "row/", index+100*round), []byte(strings.Repeat(rand.Text(), 400)))
			transaction.Add(fmt.Append(nil, "row/", index, "/counter"), int64(index))
		}
		transaction.Delete(fmt.Append(nil, "row/", round))
		transaction.Put([]byte("extreme"), fmt.Append(nil, math.MinInt64))
	})
	for range 2 {
		f.commit(func(transaction *client.OneShot) { transaction.Add([]byte("extreme"), math.MaxInt64) })
	}
}

func (f *fixture) readRows() map[string]string {
	rows := make(map[string]string)
	for row, err := range f.DB.Scan(f.t.Context(), client.Range{}) {
		require.NoError(f.t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

func (f *fixture) requireRows(expected map[string]string) {
	f.t.Helper()
	if actual := f.readRows(); !maps.Equal(actual, expected) {
		f.t.Fatalf("the deployment has %d rows, expected %d: %.500s", len(actual), len(expected), fmt.Sprintf("%.20q", actual))
	}
}

func (f *fixture) restore(options backup.RestoreOptions) (skippedCount int64, err error) {
	var progress bulk.Progress
	_, err = backup.Restore(f.t.Context(), f.Target, f.store, options, &progress)
	return progress.GetSkippedRowCount(), err
}

func (f *fixture) requireRestore(point changelog.Point, expected map[string]string) (skippedCount int64) {
	f.t.Helper()
	skippedCount, err := f.restore(backup.RestoreOptions{To: point})
	require.NoError(f.t, err)
	f.requireRows(expected)
	return skippedCount
}

func (f *fixture) runCommand(arguments ...string) {
	f.t.Helper()
	poller.WaitForSuccess(f.t, "the command succeeds", func() error {
		_, err := localclustertest.RunCommand(f.t, append(arguments, "--dir", f.cluster.Directory())...)
		return err
	})
}

func TestBackupsToS3Restore(t *testing.T) {
	bucket := s3test.StartServer(t)
	source := startFixture(t, bucket+"/continuous", withoutStandby)
	source.writeRound(0)
	source.startBackup()
	source.writeRound(1)
	// This segment takes a multipart upload.
	source.commit(func(transaction *client.OneShot) {
		for index := range 6 {
			transaction.Put(fmt.Append(nil, "large/", index), generateRandomBytes(1<<20))
		}
	})
	point, expected := source.waitForBackup(), source.readRows()
	source.runCommand("backup", bucket+"/single")
	source.writeRound(2)
	source.waitForBackup()
	for _, arguments := range [][]string{{"restore", bucket + "/single"}, {"restore", bucket + "/continuous", "--to", point.String()}} {
		target := startFixture(t, bucket, withoutStandby)
		target.runCommand(arguments...)
		target.requireRows(expected)
	}
}

func TestRestoreResumesInTheLogAndRunsInParts(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	source := startFixture(t, location, withoutStandby)
	source.writeRound(0)
	stop := source.startBackup()
	source.store.failingSuffix.Store(new(""))
	source.writeRound(1)
	firstPoint, firstRows := source.waitForBackup(), source.readRows()
	stop()
	source.writeRound(2)
	stop = source.startBackup()
	last := source.commit(func(transaction *client.OneShot) { transaction.Put([]byte("last"), generateRandomBytes(100<<10)) })
	source.waitForBackup()
	stop()
	lastState, err := source.openArchive().FindState(t.Context(), changelog.Point{Timestamp: last})
	require.NoError(t, err)

	target, lastRows := startFixture(t, location, localcluster.Options{OmitStandby: true, ShardCount: 4}), source.readRows()
	target.store.unreadableName = fmt.Sprintf("%012d", lastState.Span.Last)
	_, err = target.restore(backup.RestoreOptions{})
	require.ErrorContains(t, err, "run it again")
	// The resumed restore must keep its end and its base.
	source.writeRound(3)
	source.options.BaseInterval = time.Millisecond
	stop = source.startBackup()
	poller.WaitUntil(t, "there is a second base", func() bool { return len(source.openArchive().Bases) > 1 })
	stop()
	_, err = target.restore(backup.RestoreOptions{To: firstPoint})
	require.ErrorContains(t, err, "unfinished restore")
	target.store.unreadableName = ""
	if skippedCount := target.requireRestore(changelog.Point{}, lastRows); skippedCount < lastState.Base.RowCount {
		t.Errorf("the resumed restore skipped %d rows, expected at least the %d of the base", skippedCount, lastState.Base.RowCount)
	}

	target = startFixture(t, location, withoutStandby)
	_, err = target.restore(backup.RestoreOptions{To: firstPoint, Part: backup.Part{Number: 1, Count: 2}})
	require.NoError(t, err)
	partRowCount := len(target.readRows())
	if skippedCount := target.requireRestore(firstPoint, firstRows); partRowCount >= len(firstRows) || skippedCount <= int64(partRowCount) {
		t.Errorf("part 1/2 loaded %d of %d rows, and the final run skipped %d rows and mutations", partRowCount, len(firstRows), skippedCount)
	}
	require.ErrorContains(t, Run(t.Context(), target.DB, target.store, target.options), "is the backup of deployment")
}

func TestLostHistoryStartsANewChainWithABase(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	source := startFixture(t, location, localcluster.Options{StandbyNodeCount: 1})
	source.writeRound(0)
	source.runCommand("verify")
	source.runCommand("standby", "suspend")
	source.runCommand("local", "link", "--cut")
	stop := source.startBackup()
	source.writeRound(1)
	lostPoint, lostRows := source.waitForBackup(), source.readRows()
	stop()
	require.NoError(t, source.cluster.Kill(source.cluster.NodeIDsOf(localcluster.East)...))
	source.runCommand("promote", "--force", "--allow-unreported-loss", "--site", localcluster.West)
	gapPoint := changelog.Point{Time: time.Now()}
	source.writeRound(2)
	source.startBackup()

	target := startFixture(t, location, withoutStandby)
	_, err := target.restore(backup.RestoreOptions{To: gapPoint})
	require.ErrorContains(t, err, "does not cover")
	target.requireRestore(changelog.Point{}, source.readRows())

	target = startFixture(t, location, withoutStandby)
	_, err = target.restore(backup.RestoreOptions{To: lostPoint})
	require.ErrorContains(t, err, "--include-lost-commits")
	_, err = target.restore(backup.RestoreOptions{To: lostPoint, IncludesLostCommits: true})
	require.NoError(t, err)
	target.requireRows(lostRows)
}

// expireLogEnd writes until the change feed no longer reaches the end of the log.
func (f *fixture) expireLogEnd() {
	token := f.openArchive().Last.Token
	poll.Poller{Timeout: poller.Timeout, Interval: 500 * time.Millisecond}.WaitUntil(f.t, "the feed has expired", func() bool {
		require.NoError(f.t, f.DB.Put(f.t.Context(), []byte("large"), generateRandomBytes(client.MaxValueBytes)))
		for _, err := range f.DB.Watch(f.t.Context(), client.WatchOptions{Resume: token, Prefix: []byte("absent"), EndTime: time.Now()}) {
			if err != nil {
				return errors.Is(err, client.ErrHistoryExpired)
			}
		}
		return false
	})
}

func TestExpiredHistoryStartsANewChainWithABase(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	source := startFixture(t, location, localcluster.Options{OmitStandby: true, Budgets: config.Budgets{LogRetention: config.MiB}})
	source.startBackup()()
	source.expireLogEnd()
	source.startBackup()
	if windows, err := source.openArchive().ListWindows(t.Context()); len(windows) != 2 {
		t.Errorf("the backup covers %v (error %v), expected two periods", windows, err)
	}
	startFixture(t, location, withoutStandby).requireRestore(changelog.Point{}, source.readRows())
}

func TestRetentionKeepsOnlyWhatItsPeriodNeeds(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.commit(func(transaction *client.OneShot) { transaction.Put([]byte("key"), nil) })
	source.startBackup()()
	firstBase := source.openArchive().Bases[0]
	incomplete := source.store.Join("base").Join("000000000000")
	require.NoError(t, incomplete.Create(t.Context(), "shard-0000-000000", nil))
	source.options.Retention, source.options.BaseInterval, source.options.ShortensRetention = time.Second, 300*time.Millisecond, true
	stop := source.startBackup()
	poller.WaitUntil(t, "the log of the first base has expired", func() bool {
		_, err := source.openArchive().Log.ReadHeader(t.Context(), firstBase.LogStart.Sequence)
		return errors.Is(err, os.ErrNotExist)
	})
	stop()
	verify := func(instant time.Time) error {
		_, err := backup.Verify(t.Context(), source.store, backup.RestoreOptions{To: changelog.Point{Time: instant}}, new(bulk.Progress))
		return err
	}
	require.ErrorContains(t, verify(firstBase.SnapshotTime), "does not cover")
	require.NoError(t, verify(source.openArchive().Last.End.Time.Add(-time.Second)))
	if _, err := os.Stat(incomplete.String()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the incomplete base remains (error %v)", err)
	}
}

func TestBaseContinuesAfterAFailedFile(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), localcluster.Options{OmitStandby: true, Budgets: config.Budgets{Memory: 2 * config.GiB}})
	const rowCount = 17
	for index := range rowCount {
		require.NoError(t, source.DB.Put(t.Context(), fmt.Append(nil, "{tag}", index), make([]byte, client.MaxValueBytes)))
	}
	source.store.failingSuffix.Store(new("-000001"))
	var log strings.Builder
	source.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	source.startBackup()()
	if base := source.openArchive().Bases[0]; !strings.Contains(log.String(), "failed to copy a shard") || len(base.Files) != 2 || base.RowCount != rowCount {
		t.Errorf("the base has %d rows in %d files, expected %d rows in 2 files, of which the second has failed once", base.RowCount, len(base.Files), rowCount)
	}
}

func TestLocationWithOtherFilesOrASecondWriterIsRefused(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	for _, store := range []objectstore.Store{source.store, source.store.Join("log")} {
		require.NoError(t, store.Create(t.Context(), ".other", nil))
		require.ErrorContains(t, Run(t.Context(), source.DB, source.store, source.options), "is not empty")
		require.NoError(t, store.Delete(t.Context(), ".other"))
	}
	writers, ctx := errgroup.WithContext(t.Context())
	for index := range 2 {
		options := source.options
		options.SegmentInterval *= time.Duration(1 + index)
		writers.Go(func() error { return Run(ctx, source.DB, source.store, options) })
	}
	if err := writers.Wait(); !errors.Is(err, changelog.ErrOtherWriter) {
		t.Errorf("got error %v, expected ErrOtherWriter", err)
	}
}

func TestMetricsFollowTheBackupAndAreDocumented(t *testing.T) {
	t.Parallel()
	source, registry := startFixture(t, t.TempDir(), withoutStandby), prometheus.NewRegistry()
	source.options.Metrics = registry
	stop := source.startBackup()
	point := source.waitForBackup()
	stop()
	families, err := registry.Gather()
	require.NoError(t, err)
	gauges := make(map[string]float64)
	for _, family := range families {
		gauges[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	if restorable := time.Unix(int64(gauges["plimsoll_backup_restorable_timestamp_seconds"]), 0); restorable.Unix() < point.Time.Unix() || restorable.After(time.Now()) {
		t.Errorf("the metric has the time %s, expected one from %s until now", restorable, point)
	}
	readNames := func(path string) []string {
		text, err := os.ReadFile("../../../../" + path)
		require.NoError(t, err)
		return regexp.MustCompile(`plimsoll_backup_\w+`).FindAllString(string(text), -1)
	}
	documented := readNames("docs/reference/metrics.md")
	for _, names := range [][]string{documented, slices.Concat(documented, readNames("deploy/alerts.yml"))} {
		if slices.Sort(names); !slices.Equal(slices.Compact(names), slices.Sorted(maps.Keys(gauges))) {
			t.Errorf("the metrics %q are documented or used in an alert rule, and %v are exported", names, gauges)
		}
	}
}

func TestUndoRevertsTheWindowAndSkipsLaterChanges(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.runCommand("txn", "put p/base old", "put p/counter 5", "put p/rewritten old", "put p/same old", "put p/twice old", "put other old")
	source.startBackup()
	source.runCommand("txn", "put p/logged old", "add p/counter 2", `put p/empty ""`, "put p/raced old")
	// The earlier commits can have exactly the backup's time, and a window includes its start.
	from := changelog.Point{Time: source.waitForBackup().Time.Add(time.Nanosecond)}
	source.runCommand("txn", "delete p/base", "delete p/empty", "put p/logged bad", "add p/counter 100", "put p/created bad", "put other bad")
	source.runCommand("txn", "delete p/rewritten", "delete p/twice", "put p/same old", "delete p/raced", "put p/logged worse")
	to := source.waitForBackup()
	source.runCommand("txn", "put p/rewritten new", "put p/twice new")
	source.runCommand("txn", "delete p/twice")

	expected := []string{
		"restore p/base", "restore p/counter", "delete p/created", "restore p/empty", "restore p/logged",
		"restore p/raced", "skip p/rewritten", "keep p/same", "skip p/twice",
	}
	requireActions := func(dryRun bool, pageBytes int) {
		t.Helper()
		var actions []string
		options := undo.Options{Prefix: []byte("p/"), From: from, To: to, DryRun: dryRun, PageBytes: pageBytes, AllowsPartialTransactions: true}
		options.Report = func(key []byte, action undo.Action) error {
			if actions = append(actions, fmt.Sprintf("%s %s", action, key)); dryRun || len(actions) > 1 {
				return nil
			}
			return source.DB.Put(t.Context(), []byte("p/raced"), []byte("new"))
		}
		require.NoError(t, undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress)))
		if !slices.Equal(actions, expected) {
			t.Fatalf("with pages of %d bytes the actions were %q, expected %q", pageBytes, actions, expected)
		}
	}
	damaged := source.readRows()
	for _, pageBytes := range []int{1, 1000, 1 << 20} {
		requireActions(true, pageBytes)
	}
	source.requireRows(damaged)
	expected[5] = "skip p/raced"
	requireActions(false, 1000)
	copy(expected, []string{"keep p/base", "keep p/counter", "keep p/created", "keep p/empty", "keep p/logged"})
	requireActions(false, 1<<20)
	source.requireRows(map[string]string{
		"p/base": "old", "p/counter": "7", "p/empty": "", "p/logged": "old", "p/raced": "new", "p/rewritten": "new", "p/same": "old", "other": "bad",
	})
}

func TestRangeDeleteIsRestoredAndUndone(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	source := startFixture(t, location, withoutStandby)
	source.runCommand("txn", "put p/base old", "put other old")
	source.startBackup()
	source.runCommand("txn", "put p/logged old")
	original, from := source.readRows(), changelog.Point{Time: source.waitForBackup().Time.Add(time.Nanosecond)}
	source.runCommand("txn", "delete-prefix p/", "put p/created new")
	to := source.waitForBackup()
	startFixture(t, location, withoutStandby).requireRestore(to, map[string]string{"other": "old", "p/created": "new"})
	require.NoError(t, undo.Run(t.Context(), source.Target, source.store, undo.Options{Prefix: []byte("p/"), From: from, To: to, PageBytes: 1 << 20,
		Report: func([]byte, undo.Action) error { return nil }}, new(bulk.Progress)))
	source.requireRows(original)
}
