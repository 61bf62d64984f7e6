package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker/recorder"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	// The recorded workload runs at half the freight rate, up to maxRecordedRate.
	maxRecordedRate  = 2000
	operationTimeout = 15 * time.Second
)

// trial is one run of a scenario. As in a test, a failed step ends the script:
// methods that return no error call fail.
type trial struct {
	ctx     context.Context
	options Options
	// index counts the trials from zero.
	index  int
	random *rand.Rand

	cluster      *localcluster.Cluster
	clientConfig client.Config
	// database serves the recorded workload and the script's own requests.
	database    *client.Client
	connections map[kv.NodeID]*adminclient.Connection
	// primarySite and standbySite follow the changes of roles.
	primarySite, standbySite string
	removedNodes             []kv.NodeID
	hasSavedWitnessDisk      bool

	store    *workload.ClientStore
	session  *bench.Session
	load     *bench.Run
	recorder *recorder.Recorder
	// stopRecorder returns when the recorder's operations have ended.
	stopRecorder func()

	// What the script has observed.
	forks       []*fork
	limitLifted []checker.Interval
	resolutions []checker.Interval
	violations  []checker.Violation
	report      Report
	failure     error

	progressMutex sync.Mutex
}

func runTrial(ctx context.Context, scenario Scenario, options Options, index int) (report Report, err error) {
	options.Seed += uint64(index)
	clusterOptions := options.Cluster
	clusterOptions.Debug.FaultControls = true
	if scenario.configure != nil {
		scenario.configure(&clusterOptions)
	}
	if clusterOptions.Directory, err = os.MkdirTemp(options.DataParent, "plimsoll-drill-"); err != nil {
		return Report{}, err
	}
	t := &trial{
		ctx: ctx, options: options, index: index, random: rand.New(rand.NewPCG(options.Seed, 0)),
		connections: make(map[kv.NodeID]*adminclient.Connection), primarySite: localcluster.East, standbySite: localcluster.West,
		report: Report{Scenario: scenario.Name, Details: make(map[string]float64)},
	}
	defer func() {
		err = errors.Join(err, t.removeFiles(clusterOptions.Directory, err == nil && !report.Verified))
	}()
	t.logf("trial %d of %d: starting a cluster in %s", index+1, options.TrialCount, clusterOptions.Directory)
	if t.cluster, err = localcluster.Start(ctx, clusterOptions); err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, t.close()) }()
	if err := t.loadData(); err != nil {
		return Report{}, errors.Join(err, t.cluster.CheckCrashes())
	}
	return t.runScript(scenario.script), ctx.Err()
}

func (t *trial) loadData() (err error) {
	if t.clientConfig, err = t.cluster.LoadClientConfig(); err != nil {
		return err
	}
	if t.database, err = client.Open(t.ctx, t.clientConfig); err != nil {
		return err
	}
	for _, node := range t.cluster.Config().Nodes {
		connection, err := adminclient.Dial(t.clientConfig, node.ClientAddress)
		if err != nil {
			return err
		}
		t.connections[node.ID] = connection
	}
	store, err := workload.OpenClientStore(t.ctx, t.clientConfig, 1)
	if err != nil {
		return err
	}
	t.store = store
	t.session, err = bench.NewSession(t.store, bench.Options{
		Workload: workload.Config{Name: "freight", Scale: t.options.Scale, Seed: t.options.Seed, Namespace: "freight"},
		Timeout:  operationTimeout, Progress: progressWriter{t}, ReadClusterUsage: bench.NewLocalUsageReader(t.cluster, t.primarySite),
	})
	if err != nil {
		return err
	}
	if err := t.session.Load(t.ctx); err != nil {
		return err
	}
	select {
	case <-time.After(t.options.SettleTime):
	case <-t.ctx.Done():
	}
	return t.ctx.Err()
}

// runScript runs script under load, and checks the result.
func (t *trial) runScript(script func(*trial)) Report {
	loadContext, abortLoad := context.WithCancel(t.ctx)
	defer abortLoad()
	t.startLoad(loadContext)
	t.runSteps(func() {
		t.sleep(t.options.WarmUp)
		script(t)
		t.waitUntilHealthy()
		t.waitForCommit()
		t.sleep(t.options.WarmUp)
	})
	if t.failure != nil {
		abortLoad()
	}
	t.load.Stop()
	t.stopRecorder()
	measurement := t.load.Wait()
	t.report.Report = t.session.NewReport(measurement, workload.Verdict{}, nil)
	if t.failure == nil {
		t.runSteps(func() { t.checkResults(measurement) })
	}
	return t.finishReport()
}

func (t *trial) startLoad(ctx context.Context) {
	t.load = t.session.Start(ctx, bench.Stage{Rate: t.options.Rate, WarmUp: t.options.WarmUp / 2})
	t.recorder = recorder.New(t.database, "recorded")
	var nodes []pb.KeyValueClient
	for _, connection := range t.connections {
		nodes = append(nodes, pb.NewKeyValueClient(connection.ClientConn))
	}
	stop := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { t.recorder.Run(ctx, stop, min(t.options.Rate/2, maxRecordedRate), nodes) })
	t.stopRecorder = sync.OnceFunc(func() {
		close(stop)
		running.Wait()
	})
}

// runSteps runs steps on a goroutine that fail can end.
func (t *trial) runSteps(steps func()) {
	var running sync.WaitGroup
	running.Go(steps)
	running.Wait()
}

// fail ends the script. Only the script's goroutine may call it.
func (t *trial) fail(format string, arguments ...any) {
	t.failure = fmt.Errorf(format, arguments...)
	t.logf("failed: %v", t.failure)
	runtime.Goexit()
}

func (t *trial) require(err error) {
	if err != nil {
		t.fail("%w", err)
	}
}

// addViolation records a broken promise. The script goes on.
func (t *trial) addViolation(promise checker.Promise, format string, arguments ...any) {
	t.violations = append(t.violations, checker.Violation{Promise: promise, Description: fmt.Sprintf(format, arguments...)})
}

func (t *trial) logf(format string, arguments ...any) {
	fmt.Fprintf(progressWriter{t}, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// progressWriter serializes the lines of the script and of the load generator.
type progressWriter struct{ trial *trial }

func (w progressWriter) Write(line []byte) (int, error) {
	w.trial.progressMutex.Lock()
	defer w.trial.progressMutex.Unlock()
	return w.trial.options.Progress.Write(line)
}

// getTime returns the time on the clock of the recorded history.
func (t *trial) getTime() time.Duration { return t.recorder.ConvertTime(time.Now()) }

func (t *trial) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-t.ctx.Done():
		t.require(t.ctx.Err())
	}
}

func (t *trial) close() error {
	var errs []error
	for _, connection := range t.connections {
		errs = append(errs, connection.Close())
	}
	if t.store != nil {
		errs = append(errs, t.store.Close())
	}
	if t.database != nil {
		errs = append(errs, t.database.Close())
	}
	return errors.Join(append(errs, t.cluster.Close())...)
}

func (t *trial) removeFiles(directory string, keepLogs bool) error {
	switch {
	case t.options.KeepData:
		t.logf("the cluster's data and logs are in %s", directory)
		return nil
	case keepLogs:
		t.logf("the nodes' logs are in %s", filepath.Join(directory, "logs"))
		return os.RemoveAll(filepath.Join(directory, "data"))
	default:
		return os.RemoveAll(directory)
	}
}
