package pebblebase

import "runtime"

// yieldRowCount is about 0.2 ms of writing or scanning.
const yieldRowCount = 256

// yielder gives the event loops priority over a long job. Go has no goroutine
// priorities, and preempts only after 10 ms, so a few checkpoints and scans would
// otherwise add that much to each step of a commit.
type yielder struct{ rowCount int }

func (y *yielder) countRow() {
	if y.rowCount++; y.rowCount%yieldRowCount == 0 {
		runtime.Gosched()
	}
}
