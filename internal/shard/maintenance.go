package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// unmeasuredBytesDivisor relates the entries that a worker applies before it measures its memory again to the budget of its deltas.
const unmeasuredBytesDivisor = 64

// maintenanceSchedule paces the work that visits every replica of a worker. It runs every
// timing.WorkerMaintenanceInterval, which a worker in a steady state multiplies by its interval scale.
type maintenanceSchedule struct {
	nextCheck, nextSteadyRun time.Duration
	// appliedBytes is the size of the entries since the last run.
	appliedBytes int
}

// expedite makes the next run follow at the unscaled interval.
func (s *maintenanceSchedule) expedite() { s.nextSteadyRun = 0 }

func (s *maintenanceSchedule) isExpedited() bool { return s.nextSteadyRun == 0 }

func (w *Worker) maybeRunMaintenance() {
	s, now := &w.maintenance, w.env.Now()
	if now < s.nextCheck {
		return
	}
	s.nextCheck = now.Truncate(timing.WorkerMaintenanceInterval) + timing.WorkerMaintenanceInterval
	if now < s.nextSteadyRun && w.isSteady() {
		return
	}
	w.runMaintenance()
	interval := timing.WorkerMaintenanceInterval * time.Duration(w.site.intervalScale)
	s.nextSteadyRun, s.appliedBytes, w.hasFollowerWork = now.Truncate(interval)+interval, 0, true
	if slices.ContainsFunc(w.replicas.running, func(r *replica) bool { return r.imports.catchUp != nil }) {
		s.expedite()
	}
}

// isSteady reports whether no election, procedure, move or shortage waits for the worker's maintenance.
func (w *Worker) isSteady() bool {
	isSiteSteady := !wire.IsRunning(w.site.SiteProcedure) && w.site.Fence == nil && !w.site.isProcessUnchecked()
	areReplicasSteady := w.host.IsQuiescent() && len(w.replicas.changing)+len(w.replicas.retired) == 0 && w.takeovers.replica == nil
	hasCapacity := !w.budgets.isNearlyFull() && w.maintenance.appliedBytes < w.budgets.deltaBytes/unmeasuredBytesDivisor
	return isSiteSteady && areReplicasSteady && hasCapacity
}

func (w *Worker) runMaintenance() {
	w.measureUsage()
	w.updateIntervalScale()
	w.updateAppender()
	w.reporter.setCapacity(w.budgets.getCapacity())
	w.takeovers.prepareSuccessors(w.replicas.running)
	w.divideRowCache()
	w.maintainPins()
	w.takeovers.paceTakeovers(w.replicas.running, w.env.Now())
	w.slowReads.removeExpired(w.env.Now())
	for _, r := range w.replicas.running {
		w.replicas.tickCatchUp(r)
		if !w.site.isProcessUnchecked() {
			r.checkedTimestamp = r.state.Applied()
		}
		progress := r.getProgress()
		r.state.DiscardIdleWallTimes(kv.Timestamp(progress.GetLastCommit()), kv.Timestamp(progress.GetWatermark()))
		if r.leader != nil {
			r.leader.maybeRaiseGCThreshold(&r.history)
			r.leader.maybeAdoptFormation()
		}
	}
	w.checkpoints.startDueCheckpoints(w.replicas.running, w.env.Now())
	for _, r := range w.replicas.running {
		if r.exports.diverged == nil {
			r.maybeShrinkArchive()
		}
	}
	w.reportRollbackFloors()
	w.replicas.deleteRemovedReplicas()
	w.replicas.tickDivergedExports()
	w.replicas.recoverLostQuorums(w.isStateConfirmed)
	w.replicas.recheckEvacuatedReplicas()
}

// updateAppender makes all entries pass admitAppend while memory is short.
func (w *Worker) updateAppender() {
	if w.budgets.mustAdmitAppends() {
		w.host.SetAppender(nil)
	} else {
		w.host.SetAppender(w.config.Appender)
	}
}
