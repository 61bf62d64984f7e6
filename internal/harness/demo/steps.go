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
	promotionProbeKey = "demo/promotion"
)

func (d *demo) startCluster(ctx context.Context) (err error) {
	if d.cluster, err = localcluster.Start(ctx, localcluster.Options{Binary: d.Binary}); err != nil {
		return err
	}
	cfg := d.cluster.Config()
	for _, site := range cfg.Sites {
		d.printDetail("%s is the %s: %d processes, %d shards, replica count %d", site.Name, site.Role, len(cfg.NodesOf(site.Name)), cfg.ShardCount, site.ReplicaCount)
	}
	d.printDetail("The link between them has a delay of %s each way.", formatDuration(localcluster.DefaultLinkDelay))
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

func (d *demo) promoteStandby(ctx context.Context) error {
	d.printDetail("$ plimsoll promote --force")
	start := time.Now()
	procedure, err := d.runProcedure(ctx, localcluster.West, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true})
	if err != nil {
		return err
	}
	d.fork.Timestamp = client.Timestamp(procedure.GetForkTimestamp())
	if err := d.database.Put(ctx, []byte(promotionProbeKey), nil); err != nil {
		return err
	}
	promotionTime := time.Since(start)
	d.report.PromotionMs = promotionTime.Milliseconds()
	d.printDetail("The same client committed on %s after %s, without a restart.", localcluster.West, formatDuration(promotionTime))
	return nil
}

func (d *demo) rejoinSite(ctx context.Context) error {
	d.printDetail("$ plimsoll local link --heal; plimsoll local restart %s; plimsoll rejoin", localcluster.East)
	start := time.Now()
	if err := d.cluster.SetLink(ctx, localcluster.DefaultLink()); err != nil {
		return err
	}
	oldPrimary := d.cluster.NodeIDsOf(localcluster.East)
	if err := d.cluster.StartNodes(ctx, oldPrimary...); err != nil {
		return err
	}
	if err := d.cluster.WaitUntil(ctx, oldPrimary, checkFenced); err != nil {
		return err
	}
	if _, err := d.runProcedure(ctx, localcluster.East, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}); err != nil {
		return err
	}
	d.printDetail("%s fenced itself, rolled back to the fork and caught up in %s.", localcluster.East, formatDuration(time.Since(start)))
	d.failoverLoad.Stop()
	d.finishLoad(d.failoverLoad)
	return nil
}

func checkFenced(status *pb.SiteStatus) error {
	if status.GetRole() != pb.SiteRole_FENCED {
		return fmt.Errorf("has role %s, expected fenced", adminclient.FormatRole(status.GetRole()))
	}
	return nil
}

func (d *demo) runProcedure(ctx context.Context, site string, request *pb.ProcedureRequest) (*pb.Procedure, error) {
	return adminclient.RunProcedure(ctx, d.clientConfig, site, request, func(*pb.Procedure) {})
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
