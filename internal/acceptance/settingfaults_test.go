package acceptance

import "time"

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
	_, err := changed.Save(r.cluster.ConfigPath())
	r.requireNoError(err)
	for _, node := range r.shuffleNodes(r.primary) {
		r.requireNoError(r.cluster.Stop(r.t.Context(), node))
		r.startNodes(node)
		r.waitUntilHealthy()
	}
	_, err = r.cluster.Config().Save(r.cluster.ConfigPath())
	r.requireNoError(err)
}
