package sim

import (
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/site/control"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
)

// startObservation is what the simulator has seen of the start of one process.
type startObservation struct {
	isReverted bool
}

// recordFailure lets a node stop without ending the run, if it reports a revert and its disk has been replaced.
func (i *instance) recordFailure(err error) {
	if i.start.isReverted = errors.Is(err, observer.ErrReverted) && i.machine.hasLostDisk; i.start.isReverted {
		i.machine.logger.Info("restarting as restored", "error", err)
	}
}

// maybeRestartAsRestored must be deferred by a batch. It does what the server does after observer.ErrReverted.
func (i *instance) maybeRestartAsRestored() {
	if !i.start.isReverted {
		return
	}
	_ = recover() // The cause is the panic of loop.Fail.
	m := i.machine
	m.sim.counts["noticed revert"]++
	m.crash(true)
	m.disk.appendDurably(control.MarkRestored(m.disk))
	m.start()
}
