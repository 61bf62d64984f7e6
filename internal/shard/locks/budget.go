package locks

const (
	// The approximate memory, without keys, of a lock, of a range that it covers, of an advisoryExpiry and of a formerOwner.
	lockBytes         = 320
	coveredRangeBytes = 256
	expiryBytes       = 48
	formerOwnerBytes  = 128
	// A caller gets callerShareFactor/(callerShareFactor+1) of what the others have left.
	callerShareFactor = 3
)

// Budget divides the memory of a worker's Advisory tables among callers.
type Budget struct {
	limitBytes, usedBytes int
	// callerBytes is keyed by Owner.Caller.
	callerBytes map[uint64]int
}

// NewBudget returns a Budget of limitBytes.
func NewBudget(limitBytes int) *Budget {
	return &Budget{limitBytes: limitBytes, callerBytes: map[uint64]int{}}
}

// addBytes takes a negative byteCount for memory that was freed.
func (b *Budget) addBytes(caller uint64, byteCount int) {
	b.usedBytes += byteCount
	if b.callerBytes[caller] += byteCount; b.callerBytes[caller] == 0 {
		delete(b.callerBytes, caller)
	}
}

// HasRoom reports whether the caller of owner may add a lock.
func (a *Advisory) HasRoom(owner Owner) bool {
	return a.budget.callerBytes[owner.Caller] < callerShareFactor*(a.budget.limitBytes-a.budget.usedBytes)
}

// Close returns the table's memory to its Budget. It may still be used, but then counts toward a Budget of its own.
func (a *Advisory) Close() {
	own := NewBudget(a.budget.limitBytes)
	move := func(caller uint64, byteCount int) {
		a.budget.addBytes(caller, -byteCount)
		own.addBytes(caller, byteCount)
	}
	for _, lock := range a.keys {
		move(lock.owner.Caller, lock.measure())
	}
	for _, expiry := range a.expiries {
		move(expiry.caller, expiry.measure())
	}
	for _, former := range a.former.order {
		move(former.caller, formerOwnerBytes)
	}
	a.budget = own
}

// measure leaves out the lock's name, which its expiries cover because they outlive it.
func (lock *advisoryLock) measure() int {
	byteCount := lockBytes
	for _, covered := range lock.covered {
		// Advisory.rangeNames has a second copy.
		byteCount += coveredRangeBytes + 2*len(covered.requested)
	}
	return byteCount
}

func (e advisoryExpiry) measure() int { return expiryBytes + len(e.key) }
