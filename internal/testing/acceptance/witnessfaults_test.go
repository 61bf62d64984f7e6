package acceptance

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// TestPromisesWithWitness runs the faults of whole sites in a deployment that has a witness.
func TestPromisesWithWitness(t *testing.T) {
	t.Parallel()
	cluster := localcluster.Options{ShardCount: 4, LagLimit: 3 * time.Second, HasWitness: true}
	r := startRun(t, runOptions{cluster: cluster, seed: 3, rate: 300, resolutionLimit: promisedResolutionLimit, maxHold: time.Second})
	failOverBesideRunningPrimary := func(r *run) { r.failOver(failoverOptions{cutsLink: true}) }
	for _, injectFault := range []func(*run){
		(*run).loseWitness, (*run).cutLink, failOverBesideRunningPrimary, (*run).suspendStandby, (*run).failOverAfterAutoSuspension,
	} {
		injectFault(r)
		r.waitForRecovery()
	}
	if counts := r.finish(); counts.LostAcknowledged == 0 {
		t.Errorf("the failovers left nothing to check for P7 and P8: %+v", counts)
	}
}

// setWitness adds or removes the witness, if necessary, and returns the function that undoes that.
func (r *run) setWitness(isPresent bool) (undo func()) {
	if r.hasWitness == isPresent {
		return func() {}
	}
	r.logStep("changing the witness (present: %t)", isPresent)
	if r.cluster.Config().Witness == nil {
		r.requireNoError(r.cluster.AddWitness(r.t.Context()))
	}
	if r.hasWitness = isPresent; isPresent {
		r.repeatCommand(nil, "witness", "add")
	} else {
		r.repeatCommand(nil, "witness", "remove")
	}
	r.waitForRecovery()
	return func() {
		if !r.t.Failed() {
			r.setWitness(!isPresent)
		}
	}
}

// loseWitness keeps the witness down past the lag limit, and starts it with its own, an empty or an old disk.
func (r *run) loseWitness() {
	defer r.setWitness(true)()
	r.requireNoError(r.cluster.SaveDisk(kv.WitnessNode))
	r.hold()
	r.requireNoError(r.cluster.Kill(kv.WitnessNode))
	time.Sleep(r.history.LagLimit)
	r.observeMinorityFault("killing the witness")
	r.waitForCommits()
	switch r.random.IntN(3) {
	case 0:
		r.requireNoError(r.cluster.Wipe(kv.WitnessNode))
	case 1:
		r.requireNoError(r.cluster.RestoreDisk(kv.WitnessNode))
	}
	r.startNodes(kv.WitnessNode)
}
