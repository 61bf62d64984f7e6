package acceptance

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// raisePrimaryLagLimit restarts only the primary with a higher lag_limit. The standby's
// lower one must stay in force, because its loss window depends on it (P6, P7).
func (r *run) raisePrimaryLagLimit() {
	r.restartPrimaryWithLagLimit(10 * r.history.LagLimit)
	r.waitForRecovery()
	r.cutLink()
	r.restartPrimaryWithLagLimit(r.history.LagLimit)
}

func (r *run) restartPrimaryWithLagLimit(limit time.Duration) {
	r.logStep("restarting the primary with lag_limit %v", limit)
	changed := *r.cluster.Config()
	changed.LagLimit.Duration = limit
	r.restartWithConfig(&changed, r.shuffleNodes(r.primary))
}

// failOverAfterAutoSuspension loses commits from beyond the lag limit, which the reported window must contain (P7).
func (r *run) failOverAfterAutoSuspension() {
	defer r.setWitness(true)()
	r.logStep("restarting both sites with auto_suspend_delay")
	changed, nodes := *r.cluster.Config(), slices.Concat(r.listNodes(r.standby), r.listNodes(r.primary))
	changed.AutoSuspendDelay.Duration = time.Second
	r.restartWithConfig(&changed, nodes)
	r.waitForAutoSuspension(true)
	r.changeLink("--cut")
	time.Sleep(r.history.LagLimit + time.Second)
	r.waitForCommits()
	oldNodes := r.listNodes(r.primary)
	r.requireNoError(r.cluster.Kill(oldNodes...))
	r.promoteStandby(false)
	r.history.Forks[len(r.history.Forks)-1].IsLimitLifted = true
	r.setReplicaCount(r.primary, 3)
	r.changeLink("--reset")
	r.startNodes(oldNodes...)
	r.rejoinStandby(false)
	r.restartWithConfig(r.cluster.Config(), r.listNodes(r.primary))
	r.waitForAutoSuspension(false)
}

func (r *run) waitForAutoSuspension(expected bool) {
	r.waitUntil("auto_suspend_delay has taken effect", func() error {
		status, err := r.cluster.FetchStatus(r.t.Context(), r.listNodes(r.primary)[0])
		if err == nil && status.Standby.AutoSuspensionEnabled != expected {
			return fmt.Errorf("auto_suspension_enabled is %t", !expected)
		}
		return err
	})
}

// restartWithConfig restarts nodes one at a time with changed, and then restores the file.
func (r *run) restartWithConfig(changed *config.Config, nodes []kv.NodeID) {
	r.runWithConfig(changed, func() {
		for _, node := range nodes {
			r.requireNoError(r.cluster.Stop(r.t.Context(), node))
			r.startNodes(node)
			r.waitUntilHealthy()
		}
	})
}

// runWithConfig calls action while the configuration file is changed.
func (r *run) runWithConfig(changed *config.Config, action func()) {
	_, err := changed.Save(r.cluster.ConfigPath())
	r.requireNoError(err)
	action()
	_, err = r.cluster.Config().Save(r.cluster.ConfigPath())
	r.requireNoError(err)
}
