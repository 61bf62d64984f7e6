package acceptance

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var (
	seedCount    = flag.Int("seeds", 0, "number of long runs of TestPromisesUnderRandomFaults and TestPromisesUnderOverload")
	firstSeed    = flag.Uint64("first-seed", 1, "seed of the first run")
	duration     = flag.Duration("duration", 2*time.Minute, "time after which a run starts no more faults")
	rate         = flag.Float64("rate", 1000, "operations per second that a run offers")
	coversFaults = flag.Bool("every-fault", false, "divide the selected faults among the runs, which inject their shares first, or log SKIPPED")
	faultPattern = flag.String("faults", "", "regular expression that selects the faults by name")
)

// promisedResolutionLimit is the limit of P3.
const promisedResolutionLimit = 5 * time.Second

// TestPromises runs a fixed sequence with one fault of each main kind.
func TestPromises(t *testing.T) {
	t.Parallel()
	r := startRun(t, runOptions{
		cluster:         localcluster.Options{ShardCount: 4, LagLimit: 3 * time.Second},
		seed:            1,
		rate:            300,
		resolutionLimit: promisedResolutionLimit,
		maxHold:         time.Second,
	})
	r.contendForRows()
	failOver := func(r *run) { r.failOver(failoverOptions{stopsOneStream: true, cutsLink: true, killsPrimary: true}) }
	repeatInit := func(r *run) { r.loseDiskOfCurrentNode((*run).reinitializeDisk) }
	for _, injectFault := range []func(*run){
		(*run).killCoordinator, (*run).pauseNode, (*run).impairNode, (*run).stallMajority, repeatInit,
		(*run).cutLink, failOver, (*run).switchOver, (*run).restorePrimary,
	} {
		injectFault(r)
		r.waitForRecovery()
	}
	counts := r.finish()
	if counts.ExpiredFeeds > 0 || counts.FeedTransactions == 0 {
		t.Errorf("a feed did not cover the whole run: %+v", counts)
	}
	if counts.LostAcknowledged == 0 || counts.AppliedEntries == 0 {
		t.Errorf("the failover left nothing to check for P7 and P8: %+v", counts)
	}
	if r.backup.gapCount > 0 {
		t.Errorf("the backup has %d gaps, although no fault has lost a confirmed commit", r.backup.gapCount)
	}
}

// TestPromisesAcrossNodeRecovery loses a majority of the primary twice.
func TestPromisesAcrossNodeRecovery(t *testing.T) {
	t.Parallel()
	cluster := localcluster.Options{ShardCount: 4, LagLimit: 10 * time.Second}
	r := startRun(t, runOptions{cluster: cluster, seed: 2, rate: 300, resolutionLimit: promisedResolutionLimit, maxHold: time.Second})
	for range 2 {
		r.recoverPrimary()
		r.waitForRecovery()
	}
	r.finish()
}

var randomFaults = []struct {
	name   string
	weight int
	inject func(*run)
}{
	{"kill-coordinator", 1, (*run).killCoordinator},
	{"pause-node", 1, (*run).pauseNode},
	{"restart-nodes", 1, (*run).restartNodesSequentially},
	{"impair-node", 2, (*run).impairNode},
	{"stall-majority", 1, (*run).stallMajority},
	{"crash-sites", 1, (*run).crashSites},
	{"overlap", 1, (*run).overlapFaults},
	{"truncate-log", 1, (*run).truncateLogBehindNode},
	{"replace-node", 1, (*run).replaceNode},
	{"standby-replicas", 1, (*run).changeStandbyReplicaCount},
	{"disk", 1, (*run).loseDisk},
	{"disk-of-current-node", 1, (*run).loseDiskOfCurrentNodeAtRandom},
	{"cut-link", 1, (*run).cutLink},
	{"raise-lag-limit", 1, (*run).raisePrimaryLagLimit},
	{"degrade-link", 1, (*run).degradeLink},
	{"stop-standby", 1, (*run).stopStandby},
	{"suspend-standby", 1, (*run).suspendStandby},
	{"switchover", 1, (*run).switchOver},
	{"failover", 3, (*run).failOverAtRandom},
	{"failover-twice", 1, (*run).failOverTwice},
	{"failover-both-sites", 1, (*run).promoteBothSites},
	{"failover-during-refill", 1, (*run).failOverDuringRefill},
	{"failover-damaged-standby", 1, (*run).promoteDamagedStandby},
	{"failover-then-disk", 1, (*run).loseDiskAfterPromotion},
	{"restore-primary", 1, (*run).restorePrimary},
	{"recover-primary", 1, (*run).recoverPrimary},
	{"attach-standby", 1, (*run).attachEmptyStandby},
	{"rejoin-lost", 1, (*run).rejoinWithDestroyedShards},
	{"long-outage", 1, (*run).outlastCloseRecords},
	{"replace-standby-disk", 1, (*run).replaceStandbyDisk},
	{"failover-auto-suspended", 1, (*run).failOverAfterAutoSuspension},
	{"reform-standby", 1, (*run).restoreDiskBetweenQuorumRecoveries},
	{"lose-witness", 1, (*run).loseWitness},
	{"switchover-in-outage", 1, (*run).switchOverDuringOutage},
}

// listSelectedFaults returns the faults that -faults matches, once each and repeated by their weights.
func listSelectedFaults(t *testing.T) (selected, weighted []func(*run)) {
	pattern, err := regexp.Compile(*faultPattern)
	if err != nil {
		t.Fatal(err)
	}
	for _, fault := range randomFaults {
		if pattern.MatchString(fault.name) {
			selected = append(selected, fault.inject)
			weighted = append(weighted, slices.Repeat([]func(*run){fault.inject}, fault.weight)...)
		}
	}
	if len(selected) == 0 {
		t.Fatalf("-faults %q matches no fault", *faultPattern)
	}
	return selected, weighted
}

// TestPromisesUnderRandomFaults lets each seed choose a deployment and a sequence of
// faults. A seed does not fix the timing of real processes, so a failure may need several runs to recur.
func TestPromisesUnderRandomFaults(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds N")
	}
	selected, weighted := listSelectedFaults(t)
	runSeeds(t, chooseCluster, func(r *run) {
		for index := int(r.options.seed - *firstSeed); *coversFaults && index < len(selected); index += *seedCount {
			selected[index](r)
			r.waitForRecovery()
		}
		for r.getTime() < *duration {
			weighted[r.random.IntN(len(weighted))](r)
			r.waitForRecovery()
		}
	})
}

// runSeeds starts a long run for each seed that the flags select.
func runSeeds(t *testing.T, getCluster func(seed uint64) localcluster.Options, injectFaults func(*run)) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seedCount); seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			options := runOptions{cluster: getCluster(seed), seed: seed, rate: *rate, resolutionLimit: promisedResolutionLimit, maxHold: 4 * time.Second}
			t.Logf("%+v", options)
			r := startRun(t, options)
			injectFaults(r)
			r.finish()
		})
	}
}

// chooseCluster includes budgets that make replicas and sites catch up by row diffs.
func chooseCluster(seed uint64) localcluster.Options {
	random := rand.New(rand.NewPCG(seed, 0))
	return localcluster.Options{
		PrimaryNodeCount:    3 + random.IntN(2),
		StandbyNodeCount:    3,
		StandbyReplicaCount: 1 + 2*random.IntN(2),
		ShardCount:          []int{2, 5, 8, 16}[random.IntN(4)],
		LagLimit:            []time.Duration{3 * time.Second, 10 * time.Second}[random.IntN(2)],
		UseTLS:              random.IntN(4) == 0,
		Budgets:             []config.Budgets{{}, {LogRetention: config.MiB}, {LogRetention: config.MiB, Memory: 64 * config.MiB}}[random.IntN(3)],
		HasWitness:          random.IntN(2) == 0,
	}
}
