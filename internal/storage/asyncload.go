package storage

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// maxAsyncKeyCount bounds the time of one step of a Load.
const maxAsyncKeyCount = 16

// LookupStatus is the outcome of one step of a Lookup.
type LookupStatus uint8

// The outcomes of a step.
const (
	// LookupFinished means that all rows have been visited.
	LookupFinished LookupStatus = iota
	// LookupPending means that reads have been started.
	LookupPending
	// LookupWouldBlock means that no row has been visited, and only View.Get can read them or report why not.
	LookupWouldBlock
)

// Lookup is View.Get in short steps that never block, so that an event loop can run them.
type Lookup interface {
	// RunStep continues the lookup. After LookupPending, any goroutine calls notify,
	// which must not block, when the next step may run. Any other status is final.
	RunStep(notify func(), visit func(keyIndex int, row kv.Row)) LookupStatus
}

// AsyncView is a View that can read without blocking.
type AsyncView interface {
	// NewLookup returns false if it cannot do so now. The view must stay open until the Lookup ends.
	NewLookup(keys [][]byte) (Lookup, bool)
}

// RunStep is that of Lookup. It replaces Run, which must follow only after LookupWouldBlock.
func (load *Load) RunStep(notify func()) LookupStatus {
	if load.lookup == nil {
		view, isAsync := load.view.View.(AsyncView)
		if !isAsync || load.readsAhead || len(load.keys) > maxAsyncKeyCount {
			return LookupWouldBlock
		}
		load.sortKeys()
		if load.lookup, isAsync = view.NewLookup(load.keys); !isAsync {
			return LookupWouldBlock
		}
		load.rows = make([]rowState, len(load.keys))
	}
	status := load.lookup.RunStep(notify, load.setRow)
	if status == LookupFinished {
		load.removeSkippedKeys()
		load.view.release()
	}
	return status
}
