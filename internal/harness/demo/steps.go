package demo

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/linkemu"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	warmUpDuration    = 500 * time.Millisecond
	healthyDuration   = 2 * time.Second
	nodeDownDuration  = 1500 * time.Millisecond
	linkCutDuration   = time.Second
	autoFailoverDelay = 5 * time.Second
	promotionProbeKey = "demo/promotion"
)

func (d *demo) startCluster(ctx context.Context) (err error) {
	options := localcluster.Options{Binary: d.Binary, HasWitness: true, AutoFailoverDelay: autoFailoverDelay, AllowFewerReplicas: true}
	if d.cluster, err = localcluster.Start(ctx, options); err != nil {
		return err
	}
	cfg := d.cluster.Config()
	for _, site := range cfg.Sites {
		d.printDetail("%s is the %s: %d processes, %d shards, replica count %d", site.Name, site.Role, len(cfg.NodesOf(site.Name)), cfg.ShardCount, site.ReplicaCount)
	}
	d.printDetail("The link between them has a delay of %s each way. A witness runs in a third location.", formatDuration(localcluster.DefaultLinkDelay))
	if d.clientConfig, err = d.cluster.LoadClientConfig(); err != nil {
		return err
	}
	if d.database, err = client.Open(ctx, d.clientConfig); err != nil {
		return err
	}
	if d.store, err = workload.OpenClientStore(ctx, d.clientConfig, 1); err != nil {
		return err
	}
	d.session, err = bench.NewSession(d.store, bench.Options{Workload: workload.Config{Name: "freight", Scale: dataScale, Seed: 1, Namespace: "freight"}})
	return err
}

func (d *demo) runHealthyLoad(ctx context.Context) error {
	if err := d.session.Load(ctx); err != nil {
		return err
	}
	d.printDetail("Offering %s per second; 35%% of them span two to five shards.", formatCount(int(d.rate)))
	result := d.finishLoad(d.session.Start(ctx, bench.Stage{Rate: d.rate, WarmUp: warmUpDuration, Duration: healthyDuration}))
	d.report.CommitsPerSecond, d.report.LatencyP50Ms, d.report.LatencyP99Ms = result.CommitsPerSecond, result.LatencyP50Ms, result.LatencyP99Ms
	d.printDetail("%s commits/s, latency p50 %.1f ms and p99 %.1f ms", formatCount(int(result.CommitsPerSecond)), result.LatencyP50Ms, result.LatencyP99Ms)
	if result.StandbyLagP50Ms != nil {
		d.printDetail("Standby lag p50 %.0f ms and p99 %.0f ms", *result.StandbyLagP50Ms, *result.StandbyLagP99Ms)
	}
	return nil
}

// finishLoad waits for load to end, and counts its commits.
func (d *demo) finishLoad(load *bench.Run) bench.Report {
	result := d.session.NewReport(load.Wait(), workload.Verdict{}, nil)
	d.report.CommitCount += result.CommitCount
	return result
}

func (d *demo) killNode(ctx context.Context) error {
	status, err := d.cluster.FetchStatus(ctx, d.cluster.NodeIDsOf(localcluster.East)[0])
	if err != nil {
		return err
	}
	target := kv.NodeID(cmp.Or(status.GetControlLeader(), status.GetNodeId()))
	load := d.session.Start(ctx, bench.Stage{Rate: d.rate, WarmUp: warmUpDuration, Duration: nodeDownDuration})
	sleep(ctx, warmUpDuration)
	err = d.cluster.Kill(target)
	d.printDetail("$ plimsoll local kill %d", target)
	result := d.finishLoad(load)
	if err != nil {
		return err
	}
	d.report.LongestStallMs = result.LongestStallMs
	d.printDetail("The longest stall of any shard was %.0f ms; %s commits, %d failed.", result.LongestStallMs, formatCount(int(result.CommitCount)), result.MissCount)

	d.printDetail("$ plimsoll local restart %d", target)
	start := time.Now()
	if err := d.cluster.StartNodes(ctx, target); err != nil {
		return err
	}
	if err := d.cluster.WaitUntilSynchronized(ctx); err != nil {
		return err
	}
	d.printDetail("It has caught up after %s.", formatDuration(time.Since(start)))
	return nil
}

func (d *demo) loseSite(ctx context.Context) error {
	if _, err := d.waitForStatus(ctx, localcluster.West, "an armed automatic failover", func(status *pb.SiteStatus) bool {
		return status.AutoFailover.GetArmed()
	}); err != nil {
		return err
	}
	point, err := d.database.WaitForStandby(ctx, client.Result{})
	if err != nil {
		return err
	}
	d.fork.Timeline = point.Timeline
	d.failoverLoad = d.session.Start(ctx, bench.Stage{Rate: d.rate})
	sleep(ctx, warmUpDuration)

	d.printDetail("$ plimsoll local link --cut")
	if err := d.cluster.SetLink(ctx, localcluster.NewSymmetricLink(linkemu.Settings{Delay: localcluster.DefaultLinkDelay, IsCut: true})); err != nil {
		return err
	}
	sleep(ctx, linkCutDuration)
	d.printDetail("For %s, %s acknowledged commits that %s did not receive.", formatDuration(linkCutDuration), localcluster.East, localcluster.West)
	d.printDetail("$ plimsoll local kill %s", localcluster.East)
	return d.cluster.Kill(d.cluster.NodeIDsOf(localcluster.East)...)
}

func (d *demo) waitForFailover(ctx context.Context) error {
	start := time.Now()
	status, err := d.waitForStatus(ctx, localcluster.West, "an automatic failover", func(status *pb.SiteStatus) bool {
		return status.LastAutoFailover != nil
	})
	if err != nil {
		return err
	}
	d.printDetail("Without a command, %s.", health.DescribeLastAutoFailover(status))
	d.fork.Timestamp = client.Timestamp(status.SiteProcedure.GetForkTimestamp())
	if err := d.database.Put(ctx, []byte(promotionProbeKey), nil); err != nil {
		return err
	}
	promotionTime := time.Since(start)
	d.report.PromotionMs = promotionTime.Milliseconds()
	d.printDetail("The same client committed on %s %s after the loss, without a restart.", localcluster.West, formatDuration(promotionTime))
	return nil
}

func (d *demo) rejoinSite(ctx context.Context) error {
	d.printDetail("$ plimsoll local link --heal; plimsoll local restart %s", localcluster.East)
	start := time.Now()
	if err := d.cluster.SetLink(ctx, localcluster.DefaultLink()); err != nil {
		return err
	}
	oldPrimary := d.cluster.NodeIDsOf(localcluster.East)
	if err := d.cluster.StartNodes(ctx, oldPrimary...); err != nil {
		return err
	}
	if _, err := d.waitForStatus(ctx, localcluster.East, "a finished rejoin", func(status *pb.SiteStatus) bool {
		return status.SiteProcedure.GetKind() == pb.ProcedureKind_REJOIN && status.SiteProcedure.State == pb.Procedure_SUCCEEDED
	}); err != nil {
		return err
	}
	d.printDetail("%s fenced itself, rolled back to the fork and caught up in %s.", localcluster.East, formatDuration(time.Since(start)))
	d.failoverLoad.Stop()
	d.finishLoad(d.failoverLoad)
	return nil
}

// waitForStatus returns the first status of a node of site for which isExpected holds. description names that in errors.
func (d *demo) waitForStatus(ctx context.Context, site, description string, isExpected func(*pb.SiteStatus) bool) (last *pb.SiteStatus, err error) {
	err = d.cluster.WaitUntil(ctx, d.cluster.NodeIDsOf(site)[:1], func(status *pb.SiteStatus) error {
		if last = status; !isExpected(status) {
			return fmt.Errorf("has role %s, and does not report %s", adminclient.FormatRole(status.GetRole()), description)
		}
		return nil
	})
	return last, err
}

// sleep returns early if ctx ends, which the next call with ctx then reports.
func sleep(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	<-ctx.Done()
}

func formatCount(count int) string { return humanize.Comma(int64(count)) }

func formatDuration(duration time.Duration) string {
	if duration < time.Second {
		return fmt.Sprintf("%d ms", duration.Milliseconds())
	}
	return fmt.Sprintf("%.1f s", duration.Seconds())
}
