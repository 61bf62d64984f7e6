package acceptance

import (
	"fmt"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

// restorePrimary puts earlier copies of all of the primary's disks back, under load, and fails over. The primary
// refuses writes before it stops, so the standby has every acknowledged commit, and all promises apply.
func (r *run) restorePrimary() {
	oldNodes, newNodes := r.listNodes(r.primary), r.listNodes(r.standby)
	r.requireNoError(r.cluster.Pause(oldNodes...))
	for _, node := range oldNodes {
		r.requireNoError(r.cluster.SaveDisk(node))
	}
	r.requireNoError(r.cluster.Resume(oldNodes...))
	r.hold()
	r.waitForRecovery()
	r.setFaults(faults.Set{ApplyStalled: true}, newNodes...)
	r.observeStandbyOutage()
	r.requireNoError(r.cluster.Kill(oldNodes...))
	r.setFaults(faults.Set{}, newNodes...)
	for _, node := range oldNodes {
		r.restoreOldDisk(node)
	}
	r.startNodes(oldNodes...)
	r.waitForRole(r.primary, "FENCED")
	if err := r.runCommand(nil, "status", "--check"); !strings.Contains(fmt.Sprint(err), "has a different history") {
		r.t.Errorf("status --check returned %v, expected different histories", err)
	}
	r.promoteStandby(false)
	r.setReplicaCount(r.primary, 3)
	r.rejoinStandby(r.random.IntN(2) == 0)
}
