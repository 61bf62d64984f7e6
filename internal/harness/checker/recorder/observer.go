package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	// observedRate is the rate of an Observer's operations, per second.
	observedRate       = 1000
	statusPollInterval = 500 * time.Millisecond
	statusPollTimeout  = time.Second
)

// Observer runs a Recorder on a deployment whose faults someone else injects. It
// learns of promotions and of a lifted lag limit from the nodes' status.
type Observer struct {
	recorder    *Recorder
	config      client.Config
	connections []*adminclient.Connection
	// initial is the primary's status at the start.
	initial *pb.SiteStatus

	stop     chan struct{}
	stopOnce sync.Once
	running  sync.WaitGroup

	// The fields below belong to pollStatuses until Stop has returned.
	forks       []workload.CommitPoint
	lossWindows map[uint64]*checker.Interval
	limitLifted []checker.Interval
}

// Result is the outcome of Observer.CheckHistory.
type Result struct {
	checker.Result
	OperationCount int
}

// StartObserver starts recording under namespace, which must be unused.
func StartObserver(ctx context.Context, config client.Config, namespace string) (*Observer, error) {
	primary, err := fetchPrimaryStatus(ctx, config)
	if err != nil {
		return nil, err
	}
	// The check of the lag limit needs the reads of a standby that is behind.
	config.MaxStandbyAge = client.AnyAge
	database, err := client.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	o := &Observer{
		recorder: New(database, namespace), config: config, initial: primary,
		stop: make(chan struct{}), lossWindows: make(map[uint64]*checker.Interval),
	}
	var nodes []pb.KeyValueClient
	for _, endpoint := range config.Endpoints {
		connection, err := adminclient.Dial(config, endpoint)
		if err != nil {
			return nil, errors.Join(err, o.Close())
		}
		o.connections, nodes = append(o.connections, connection), append(nodes, pb.NewKeyValueClient(connection.ClientConn))
	}
	o.running.Go(func() { o.recorder.Run(ctx, o.stop, observedRate, nodes) })
	o.running.Go(func() { o.pollStatuses(ctx) })
	return o, nil
}

func fetchPrimaryStatus(ctx context.Context, config client.Config) (*pb.SiteStatus, error) {
	connection, err := adminclient.ConnectToSite(ctx, config, adminclient.SiteSelector{Role: pb.SiteRole_PRIMARY})
	if err != nil {
		return nil, err
	}
	return connection.Status, connection.Close()
}

// pollStatuses makes its last round after o.stop is closed.
func (o *Observer) pollStatuses(ctx context.Context) {
	// A lifted limit counts from the start of the previous round to the end of the next.
	var previousStart time.Duration
	for wasLifted, isStopped := false, false; !isStopped; {
		select {
		case <-o.stop:
			isStopped = true
		case <-time.After(statusPollInterval):
		}
		start, isLifted := o.recorder.getTime(), false
		for _, status := range o.fetchStatuses(ctx) {
			o.recordPromotion(status)
			isLifted = isLifted || status.GetRole() == pb.SiteRole_PRIMARY && status.Standby.IsLimitLifted()
		}
		if isLifted && !wasLifted {
			o.limitLifted = append(o.limitLifted, checker.Interval{Start: previousStart})
		}
		if isLifted || wasLifted {
			o.limitLifted[len(o.limitLifted)-1].End = o.recorder.getTime() + operationTimeout
		}
		previousStart, wasLifted = start, isLifted
	}
}

// fetchStatuses returns nil for the nodes that do not answer.
func (o *Observer) fetchStatuses(ctx context.Context) []*pb.SiteStatus {
	ctx, cancel := context.WithTimeout(ctx, statusPollTimeout)
	defer cancel()
	statuses := make([]*pb.SiteStatus, len(o.connections))
	var calls sync.WaitGroup
	for index, connection := range o.connections {
		calls.Go(func() { statuses[index], _ = connection.GetStatus(ctx, &pb.GetStatusRequest{}) })
	}
	calls.Wait()
	return statuses
}

// recordPromotion adds the fork of a promotion that finished after the start, once.
func (o *Observer) recordPromotion(status *pb.SiteStatus) {
	procedure := status.GetSiteProcedure()
	if procedure.GetKind() != pb.ProcedureKind_PROMOTE || procedure.State != pb.Procedure_SUCCEEDED || slices.Contains(o.initial.Timelines, procedure.Timeline) {
		return
	}
	if index := slices.Index(status.Timelines, procedure.Timeline); index > 0 && o.lossWindows[status.Timelines[index-1]] == nil {
		abandoned := status.Timelines[index-1]
		o.lossWindows[abandoned] = new(o.recorder.ConvertLossWindow(procedure.LossWindow))
		o.forks = append(o.forks, workload.CommitPoint{Timeline: client.TimelineID(abandoned), Timestamp: client.Timestamp(procedure.ForkTimestamp)})
	}
}

// Stop ends the recorded operations, and returns the forks of the forced promotions since the start.
func (o *Observer) Stop() []workload.CommitPoint {
	o.stopOnce.Do(func() { close(o.stop) })
	o.running.Wait()
	return o.forks
}

// CheckHistory reads the final state of both sites and checks the history.
// lostCommits lists the freight commits above the forks. Stop must have returned.
func (o *Observer) CheckHistory(ctx context.Context, lostCommits []workload.CommitPoint) (Result, error) {
	history, err := o.recorder.BuildHistory(ctx)
	if err != nil {
		return Result{}, fmt.Errorf("read the recorded objects: %w", err)
	}
	primary, err := fetchPrimaryStatus(ctx, o.config)
	if err != nil {
		return Result{}, err
	}
	log, err := ReadReconciliationLog(ctx, o.config)
	if err != nil {
		return Result{}, fmt.Errorf("read the reconciliation log: %w", err)
	}
	earlierTimelines := o.initial.Timelines[:len(o.initial.Timelines)-1]
	log = slices.DeleteFunc(log, func(lost *pb.LostTransaction) bool { return slices.Contains(earlierTimelines, lost.Timeline) })
	var violations []checker.Violation
	history.ReconciliationLog, violations = CheckReconciliationLog(log, o.forks, lostCommits)
	for _, id := range primary.Timelines {
		history.Timelines = append(history.Timelines, checker.Timeline{ID: id, LossWindow: o.lossWindows[id]})
	}
	history.LagLimit, history.LimitLifted = time.Duration(primary.Standby.GetLagLimitMs())*time.Millisecond, o.limitLifted
	result := Result{Result: checker.Check(history), OperationCount: len(history.Operations)}
	result.Violations = append(result.Violations, violations...)
	return result, nil
}

// Close stops the Observer and closes its connections.
func (o *Observer) Close() error {
	o.Stop()
	err := o.recorder.database.Close()
	for _, connection := range o.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}
