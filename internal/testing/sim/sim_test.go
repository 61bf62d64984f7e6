package sim

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed of a sweep")
	seedCount     = flag.Int("seeds", 0, "the number of seeds of a sweep; 0 selects a default that depends on the cores")
	maxFailures   = flag.Int("max-failures", 10, "the number of failed seeds at which a sweep stops")
	tracedSeed    = flag.Uint64("trace", 0, "run only this seed, and write its log to standard output")
	tracesScripts = flag.Bool("trace-scripts", false, "write the logs of scripted runs to standard output")
	messages      = flag.Bool("messages", false, "with -trace or -trace-scripts, also log every message")
)

// maxSeedCountFactor bounds a sweep that has not had a required event, in multiples of its default seeds.
const maxSeedCountFactor = 8

// TestMain runs only TestSeeds unless slow tests are enabled. The other sweeps and the scripts take 16 minutes of CPU time.
func TestMain(m *testing.M) {
	flag.Parse()
	if !slowtest.IsEnabled() {
		if err := flag.Set("test.run", "^TestSeeds$"); err != nil {
			panic(err)
		}
	}
	m.Run()
}

func TestSeeds(t *testing.T) {
	runSeeds(t, Options{}, (*simulation).injectFaults, min(300, 25*runtime.GOMAXPROCS(0)))
}

func TestRejoinWithDestroyedShards(t *testing.T) {
	runSeeds(t, Options{}, (*simulation).destroyShards, min(60, 6*runtime.GOMAXPROCS(0)))
}

func TestAutomaticRereplication(t *testing.T) {
	script := func(s *simulation, p *process) { s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds)) }
	runSeeds(t, Options{hasLargePrimary: true, rereplicationDelay: time.Second}, script, 16, "re-replication")
}

func TestOverloadedSites(t *testing.T) {
	requiredCounts := []string{shedCountName, returnedCountName, windowWaitCountName}
	// Those occur in about every second seed, and a refusal in every tenth.
	if *seedCount >= 200 {
		requiredCounts = append(requiredCounts, windowRefusalCountName)
	}
	runSeeds(t, Options{hasLargePrimary: true}, (*simulation).injectFaultsUnderOverload, min(max(3*runtime.GOMAXPROCS(0), 16), 60), requiredCounts...)
}

// runSeeds runs script on the seeds that the flags select, or else on defaultCount of them.
// Each of requiredCounts must be above zero in some seed. The default seeds are followed by more while one is zero.
func runSeeds(t *testing.T, options Options, script func(*simulation, *process), defaultCount int, requiredCounts ...string) {
	if *tracedSeed != 0 {
		output := bufio.NewWriter(os.Stdout)
		defer output.Flush()
		options.Log, options.LogsMessages = output, *messages
		if violation := runScript(selectSeed(options, *tracedSeed), script).Violation; violation != nil {
			t.Fatal(violation)
		}
		return
	}
	count := cmp.Or(*seedCount, defaultCount)
	// A run allocates much and retains little.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	totals := map[string]int{}
	// Every seed is checked, so a further one cannot hide a failure.
	needsSeed := func(index int) bool {
		if index < count || *seedCount != 0 || index >= maxSeedCountFactor*count {
			return index < count
		}
		_ = group.Wait()
		return totals["failed seed"] == 0 && slices.ContainsFunc(requiredCounts, func(name string) bool { return totals[name] == 0 })
	}
	for seed := *firstSeed; needsSeed(int(seed - *firstSeed)); seed++ {
		group.Go(func() error {
			mutex.Lock()
			mustStop := totals["failed seed"] >= *maxFailures
			mutex.Unlock()
			if mustStop {
				return nil
			}
			result := runScript(selectSeed(options, seed), script)
			mutex.Lock()
			defer mutex.Unlock()
			for name, value := range result.Counts {
				totals[name] += value
			}
			for _, name := range requiredCounts {
				totals["seed with a "+name] += min(result.Counts[name], 1)
			}
			totals["seed"]++
			if result.Violation != nil {
				totals["failed seed"]++
				t.Errorf("seed %d: %v", seed, result.Violation)
			}
			return nil
		})
	}
	_ = group.Wait() // The functions return no error.
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[name], name)
	}
	for _, name := range requiredCounts {
		if totals[name] == 0 {
			t.Errorf("the count %q is 0 after %d seeds", name, totals["seed"])
		}
	}
}

// selectSeed gives every second seed of a sweep a witness. Every third has range deletes.
func selectSeed(options Options, seed uint64) Options {
	options.Seed = seed
	options.hasRangeDeletes = options.hasRangeDeletes || seed%3 == 1
	options.hasWitness = options.hasWitness || seed%2 == 0
	return options
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(9) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed := func() Result { return Run(selectSeed(Options{}, seed)) }
			if seed == 8 {
				runSeed = func() Result {
					return runScript(Options{Seed: seed, hasLargePrimary: true}, (*simulation).injectFaultsUnderOverload)
				}
			}
			first, second := runSeed(), runSeed()
			if first.Digest == 0 || first.Digest != second.Digest || !maps.Equal(first.Counts, second.Counts) {
				t.Fatalf("two runs gave %+v and %+v", first, second)
			}
		})
	}
}
