package acceptance

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// observeStandbyOutage holds a fault that stops the cut of a standby that still answers, until past the lag limit. Reads must continue.
func (r *run) observeStandbyOutage() {
	start := r.getTime()
	time.Sleep(r.history.LagLimit + 500*time.Millisecond)
	r.probe("stopping the standby")
	r.history.StandbyOutages = append(r.history.StandbyOutages, history.Interval{Start: start, End: r.getTime()})
}

func (r *run) cutLink() {
	direction := [][]string{nil, {"--from", r.primary}, {"--from", r.standby}}[r.random.IntN(3)]
	r.logStep("cutting the link %v", direction)
	r.changeLink(append(direction, "--cut")...)
	r.observeStandbySilence()
	r.changeLink("--reset")
}

func (r *run) degradeLink() {
	r.changeLink("--loss", "3", "--jitter", "40ms", "--bandwidth", "300KB")
	r.observeMinorityFault("degrading the link")
	r.changeLink("--reset")
}

// stopOneStream makes the standby hold parts of the transactions above its cut.
func (r *run) stopOneStream() {
	shard := kv.ShardID(r.random.IntN(r.database.ShardCount()))
	r.logStep("stopping the stream of shard %d", shard)
	r.setFaults(faults.Set{StreamBytesPerSecond: map[kv.ShardID]int{shard: 0}}, r.listNodes(r.standby)...)
}

func (r *run) stopStandby() {
	nodes, choice := r.listNodes(r.standby), r.random.IntN(4)
	r.logStep("stopping the standby by %s", []string{"a crash", "a pause", "a stalled apply", "one stream"}[choice])
	switch choice {
	case 0:
		r.requireNoError(r.cluster.Kill(nodes...))
	case 1:
		r.requireNoError(r.cluster.Pause(nodes...))
	case 2:
		r.setFaults(faults.Set{ApplyStalled: true}, nodes...)
	default:
		r.stopOneStream()
	}
	if choice <= 1 {
		r.observeStandbySilence()
	} else {
		r.observeStandbyOutage()
	}
	r.startNodes(nodes...)
	r.setFaults(faults.Set{}, nodes...)
}

// suspendStandby writes without the standby until past the lag limit. With a small
// memory budget, the primary checkpoints meanwhile, and the standby needs a refill.
func (r *run) suspendStandby() {
	r.logStep("suspending the standby")
	nodes := r.listNodes(r.standby)
	r.requireNoError(r.cluster.Kill(nodes...))
	r.repeatCommand(nil, "standby", "suspend", "--site", r.primary, "--allow-unreported-loss")
	time.Sleep(r.history.LagLimit)
	r.writeBulkData()
	r.startNodes(nodes...)
	r.repeatCommand(nil, "standby", "resume", "--site", r.primary)
}

// failOverDuringRefill kills the primary while the standby catches up after a suspension. The standby must stay promotable.
func (r *run) failOverDuringRefill() {
	r.logStep("suspending the standby before a failover")
	oldNodes, newNodes := r.listNodes(r.primary), r.listNodes(r.standby)
	r.requireNoError(r.cluster.Kill(newNodes...))
	r.repeatCommand(nil, "standby", "suspend", "--site", r.primary, "--allow-unreported-loss")
	r.writeBulkData()
	r.startNodes(newNodes...)
	r.hold()
	r.requireNoError(r.cluster.Kill(oldNodes...))
	time.Sleep(time.Second) // Long enough for the standby's elections.
	r.promoteWithoutLeaseProof()
	r.history.Forks[len(r.history.Forks)-1].IsLimitLifted = true
	r.startNodes(oldNodes...)
	r.setReplicaCount(r.primary, 3)
	r.rejoinStandby(r.random.IntN(2) == 0)
}

// tryChangingPrimary runs a command once, and records its fork. The command was first run at start.
func (r *run) tryChangingPrimary(start time.Duration, arguments ...string) error {
	var result procedure
	if err := r.runCommand(&result, arguments...); err != nil {
		return err
	}
	// Without a witness or the override, only a lag limit that is in force lets the standby decide.
	if result.LossWindow.Bound == "OPEN_ENDED" && !r.hasWitness && !slices.Contains(arguments, "--allow-unreported-loss") {
		r.t.Errorf("%v has reported a loss window without an end: %+v", arguments, result)
	}
	return r.recordFork(start, arguments[0], result)
}

// recordFork exchanges the sites. It returns an error unless result has started a new timeline.
func (r *run) recordFork(start time.Duration, command string, result procedure) error {
	isKnown := func(fork history.Fork) bool { return fork.Timeline == result.Timeline }
	if result.State != "SUCCEEDED" || result.Timeline == 0 || slices.ContainsFunc(r.history.Forks, isKnown) {
		return fmt.Errorf("the result of %s is %+v, expected a new timeline", command, result)
	}
	r.logStep("%+v", result)
	fork := history.Fork{
		Interval: history.Interval{Start: start, End: r.getTime()}, IsForced: command == "promote",
		Timeline: result.Timeline, Parent: history.Position{Timeline: r.timeline, Timestamp: result.ForkTimestamp},
	}
	if window := result.LossWindow; fork.IsForced && window.Bound != "EMPTY" {
		fork.LossWindow = &history.Interval{Start: time.UnixMilli(window.StartUnixMs).Sub(r.startTime), End: history.OpenEnd}
		if window.Bound != "OPEN_ENDED" {
			fork.LossWindow.End = time.UnixMilli(window.EndUnixMs).Sub(r.startTime)
		}
	}
	r.history.Forks = append(r.history.Forks, fork)
	r.primary, r.standby, r.timeline = r.standby, r.primary, result.Timeline
	return nil
}

// changePrimary requires one command to make the standby the primary. If crashes, one during a crash precedes it, and may fail.
func (r *run) changePrimary(crashes bool, arguments ...string) {
	r.t.Helper()
	r.logStep("%v (crash: %t)", arguments, crashes)
	start := r.getTime()
	if crashes {
		r.runDuringCrash(r.standby, func() { _ = r.runCommand(nil, arguments...) })
	}
	_, err := localcluster.RunSwitchover(func() error { return r.tryChangingPrimary(start, arguments...) })
	if err != nil && crashes {
		// If the first command has succeeded, only the status has its result.
		var status siteStatus
		r.waitUntil("the procedure has ended", func() (statusError error) {
			if status, statusError = r.fetchSiteStatus(r.standby); status.Procedure.State == "RUNNING" {
				return fmt.Errorf("it is %+v", status.Procedure)
			}
			return statusError
		})
		if r.recordFork(start, arguments[0], status.Procedure) == nil {
			return
		}
	}
	r.requireNoError(err)
}

// formatPromotion returns the command that promotes the standby. lacksLeaseProof means that the limit is lifted or the
// standby has been down since the last contact, so that it cannot decide alone.
func (r *run) formatPromotion(lacksLeaseProof bool) []string {
	arguments := []string{"promote", "--force", "--site", r.standby}
	if lacksLeaseProof && !r.hasWitness {
		// The command refuses the override if it reaches a working primary.
		endpoints := strings.Join(config.ClientAddresses(r.cluster.Config().NodesOf(r.standby)), ",")
		return append(arguments, "--allow-unreported-loss", "--endpoints", endpoints)
	}
	return arguments
}

func (r *run) promoteStandby(crashes bool) { r.changePrimary(crashes, r.formatPromotion(crashes)...) }

func (r *run) promoteWithoutLeaseProof() { r.changePrimary(false, r.formatPromotion(true)...) }

func (r *run) setReplicaCount(site string, count int) {
	r.feeds.hasDiscardedLogs = r.feeds.hasDiscardedLogs || count < 3
	r.repeatCommand(nil, "site", "set-replicas", fmt.Sprint(count), "--site", site)
}

func (r *run) switchOver() {
	r.setReplicaCount(r.standby, 3)
	r.changePrimary(r.random.IntN(2) == 0, "switchover", "--site", r.primary)
}

// cutLinkBeforeCommit calls prepare, cuts the link, and returns a later acknowledged commit, which
// a failover must lose. If the lag limit comes first, it undoes the faults of both and starts over.
func (r *run) cutLinkBeforeCommit(prepare func()) (operation *history.Operation) {
	r.waitUntil("a commit is acknowledged within the lag limit", func() error {
		prepare()
		r.changeLink("--cut")
		ctx, cancel := context.WithTimeout(r.t.Context(), r.history.LagLimit)
		defer cancel()
		if operation = r.commitColdRows(ctx); operation.Outcome != history.Succeeded {
			r.changeLink("--reset")
			r.setFaults(faults.Set{}, r.listNodes(r.standby)...)
			r.waitForRecovery()
			return fmt.Errorf("%v: %s", operation, operation.Error)
		}
		return nil
	})
	return operation
}

// failoverOptions says what happens around a forced failover.
type failoverOptions struct {
	stopsOneStream, cutsLink, killsPrimary, crashesInPromotion, crashesInRejoin bool
}

func (r *run) failOverAtRandom() {
	choose := func() bool { return r.random.IntN(2) == 0 }
	r.failOver(failoverOptions{choose(), choose(), choose(), choose(), choose()})
}

// failOver promotes the standby by force, restores its redundancy, and rejoins the old primary.
func (r *run) failOver(options failoverOptions) {
	r.logStep("failing over with %+v", options)
	// The standby has everything before this call, so the rejoin may move only later commits.
	catchUp := history.CatchUp{Interval: history.Interval{Start: r.getTime()}, Cause: "the rejoin of " + r.primary}
	r.waitForStandby()
	oldNodes, newNodes := r.listNodes(r.primary), r.listNodes(r.standby)
	maybeStopStream := func() {
		if options.stopsOneStream {
			r.stopOneStream()
			time.Sleep(500 * time.Millisecond)
		}
	}
	var lost *history.Operation
	if options.cutsLink {
		lost = r.cutLinkBeforeCommit(maybeStopStream)
		r.hold()
	} else {
		maybeStopStream()
	}
	if options.killsPrimary {
		r.setFaults(faults.Set{HeldCommitCount: 5}, oldNodes...)
		time.Sleep(100 * time.Millisecond)
		r.requireNoError(r.cluster.Kill(oldNodes...))
	}
	r.promoteStandby(options.crashesInPromotion)
	r.setFaults(faults.Set{}, newNodes...)
	r.observeMinorityFault("the promotion")
	r.setReplicaCount(r.primary, 3)
	r.waitForCommits()
	if !options.killsPrimary {
		r.requireNoReads(oldNodes)
	}

	rejoinTime, bytesBefore := r.getTime(), r.fetchLinkBytes()
	r.changeLink("--reset")
	r.startNodes(oldNodes...)
	r.rejoinStandby(options.crashesInRejoin)
	r.waitForRecovery()
	catchUp.TransferredBytes, catchUp.End = r.fetchLinkBytes()-bytesBefore, r.getTime()
	catchUp.TransferDuration = catchUp.End - rejoinTime
	r.logStep("the rejoin moved %d bytes", catchUp.TransferredBytes)
	r.history.CatchUps = append(r.history.CatchUps, catchUp)
	if lost != nil {
		ctx, cancel := context.WithTimeout(r.t.Context(), operationTimeout)
		defer cancel()
		r.readCommitOnStandby(ctx, lost)
	}
}

func (r *run) rejoinStandby(crashes bool) {
	r.logStep("rejoining %s (crash: %t)", r.standby, crashes)
	rejoin := func() error { return r.runCommand(nil, "rejoin", "--site", r.standby) }
	var err error
	if crashes {
		r.runDuringCrash(r.standby, func() { err = rejoin() })
	}
	if !crashes || err != nil {
		r.requireNoError(rejoin())
	}
	r.waitForRole(r.standby, "STANDBY")
}

// failOverTwice promotes the old primary again as soon as it has rejoined, possibly before the lag limit is back.
func (r *run) failOverTwice() {
	r.setReplicaCount(r.standby, 3)
	for range 2 {
		r.stopOneStream()
		r.hold()
		r.promoteStandby(false)
		r.setFaults(faults.Set{}, r.listNodes(r.primary)...)
		r.waitForCommits()
		r.rejoinStandby(false)
	}
	r.history.Forks[len(r.history.Forks)-1].IsLimitLifted = true
}

// promoteBothSites creates sibling timelines, and then discards a random one.
func (r *run) promoteBothSites() {
	defer r.setWitness(false)()
	r.setReplicaCount(r.standby, 3)
	parent := r.timeline
	r.stopOneStream()
	time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))))
	r.promoteStandby(false)
	r.setFaults(faults.Set{}, r.listNodes(r.primary)...)
	r.waitForRole(r.standby, "FENCED")
	r.changeLink("--cut")
	sibling := r.timeline
	r.timeline = parent
	r.waitUntil("the fenced site has noticed the cut link", func() error {
		if err := r.runCommand(nil, "promote", "--dry-run", "--site", r.standby); strings.Contains(fmt.Sprint(err), "is a working primary") {
			return err
		}
		return nil
	})
	r.promoteWithoutLeaseProof()
	r.hold()
	r.changeLink("--reset")
	r.waitForRole(r.primary, "FENCED")
	if r.random.IntN(2) == 0 {
		r.primary, r.standby, r.timeline = r.standby, r.primary, sibling
	}
	r.rejoinStandby(false)
}

// lostShardRefusal matches the errors of a standby that has lost the majority of a shard or of its control group, a shard's rows, or the commits up to its cut.
var lostShardRefusal = regexp.MustCompile(`has no complete cut|shards of site \S+ have no leader|control group has no reachable leader|logs \d+ shards without their rows`)

// promoteDamagedStandby tries to promote a standby that has lost a disk and cannot refill. Only one without three replicas may refuse.
func (r *run) promoteDamagedStandby() {
	node := r.shuffleNodes(r.standby)[0]
	r.requireNoError(r.cluster.SaveDisk(node))
	r.hold()
	r.waitForStandby()
	status, err := r.fetchSiteStatus(r.standby)
	r.requireNoError(err)
	r.changeLink("--cut")
	r.requireNoError(r.cluster.Kill(node))
	forgettingFaults[r.random.IntN(len(forgettingFaults))](r, node)
	r.startNodes(node)
	r.hold()
	err = r.tryChangingPrimary(r.getTime(), r.formatPromotion(true)...)
	if status.ReplicaCount >= 3 || !lostShardRefusal.MatchString(fmt.Sprint(err)) {
		r.requireNoError(err)
	}
	r.logStep("the promotion of the damaged standby returned %.300v", err)
	r.changeLink("--reset")
	if err == nil {
		r.setReplicaCount(r.primary, 3)
		r.rejoinStandby(false)
	}
}
