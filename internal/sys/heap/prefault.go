package heap

import "context"

const (
	// chunkBytes is the unit in which the heap's addresses are reserved.
	chunkBytes = 16 << 20
	// populateBytes is one huge page. A larger step would keep a core in the kernel for longer.
	populateBytes = 2 << 20
	// maxLeadBytes bounds the resident pages that the heap is not yet expected to use.
	maxLeadBytes = 256 << 20
)

// residence describes a prefix of the heap's addresses. The runtime allocates the lowest
// free addresses first, and returns the highest to the system first.
type residence struct {
	// retainedBytes is resident already, and requiredBytes should be.
	retainedBytes, requiredBytes int64
}

// planResidence requires the pages that the heap will reach soon, if it grows.
func (s *sizer) planResidence(current usage) residence {
	plan := residence{retainedBytes: current.retainedBytes}
	if s.garbageBytes > minGarbageBytes {
		plan.requiredBytes = min(max(current.goalBytes, current.retainedBytes)+min(s.garbageBytes/2, maxLeadBytes), s.getMaxHeapBytes(current))
	}
	return plan
}

// prefaulter takes the page faults of a growing heap on its own goroutine, before an event loop does.
// On a virtual machine, the host must supply the page too, and one huge page can take 5 to 10 ms.
type prefaulter struct {
	chunkAddresses []uintptr
	plans          chan residence
	// These belong to the goroutine.
	retainedBytes, populatedBytes int64
}

func newPrefaulter(chunkAddresses []uintptr) *prefaulter {
	return &prefaulter{chunkAddresses: chunkAddresses, plans: make(chan residence)}
}

// request drops plan while the previous one is in progress.
func (p *prefaulter) request(plan residence) {
	select {
	case p.plans <- plan:
	default:
	}
}

func (p *prefaulter) run(ctx context.Context) {
	for {
		select {
		case plan := <-p.plans:
			p.applyPlan(plan, populatePages)
		case <-ctx.Done():
			return
		}
	}
}

func (p *prefaulter) applyPlan(plan residence, populate func(address, byteCount uintptr)) {
	if plan.retainedBytes < p.retainedBytes-populateBytes {
		// The runtime has returned pages.
		p.retainedBytes, p.populatedBytes = plan.retainedBytes, min(p.populatedBytes, plan.retainedBytes/populateBytes*populateBytes)
	}
	p.retainedBytes = max(p.retainedBytes, plan.retainedBytes)
	for end := min(plan.requiredBytes, int64(len(p.chunkAddresses))*chunkBytes); p.populatedBytes < end; p.populatedBytes += populateBytes {
		populate(p.chunkAddresses[p.populatedBytes/chunkBytes]+uintptr(p.populatedBytes%chunkBytes), populateBytes)
	}
}
