package diskbase

import "sync"

const (
	// The tables include the copies that migrations have made, so a seventh of them is a sixth of their original size.
	migrationBudgetDivisor = 7
	// minMigrationBudgetBytes lets the bases of a small node migrate together.
	minMigrationBudgetBytes = 32 << 20
	// migrationStepDivisor and tableBytes give the size of a step, as described at maxRetainedStepCount.
	migrationStepDivisor = 32
)

// migrationBudget bounds the disk space that the migrations of a node's bases take together. A small
// base is copied whole before a checkpoint frees its source. It is safe for concurrent use.
type migrationBudget struct {
	mutex         sync.Mutex
	reservedBytes map[*base]int64
}

// estimateMigrationOverhead returns the size of the retained steps, and of a table of the levels that has moved in part.
func (engine *Engine) estimateMigrationOverhead(levelsBytes int64) int64 {
	minStepBytes := engine.environment.ScaleSize(tableBytes)
	return min(levelsBytes, maxRetainedStepCount*max(minStepBytes, levelsBytes/migrationStepDivisor)+minStepBytes)
}

// reserveMigrationSpace reports whether b may migrate. One base always may. The reservation lasts until releaseMigrationSpace.
func (engine *Engine) reserveMigrationSpace(b *base) bool {
	var totalBytes int64
	for _, open := range engine.listOpenBases() {
		totalBytes += open.getTableBytes()
	}
	budget := &engine.migrationBudget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if _, isReserved := budget.reservedBytes[b]; isReserved {
		return true
	}
	neededBytes := engine.estimateMigrationOverhead(b.levels.Load().getMetrics().diskBytes)
	freeBytes := max(totalBytes/migrationBudgetDivisor, engine.environment.ScaleSize(minMigrationBudgetBytes))
	for _, byteCount := range budget.reservedBytes {
		freeBytes -= byteCount
	}
	if neededBytes > freeBytes && len(budget.reservedBytes) > 0 {
		return false
	}
	budget.reservedBytes[b] = neededBytes
	return true
}

// releaseMigrationSpace ends the reservation of b, if it has one, and lets the waiting bases try again.
func (engine *Engine) releaseMigrationSpace(b *base) {
	budget := &engine.migrationBudget
	budget.mutex.Lock()
	_, isReserved := budget.reservedBytes[b]
	delete(budget.reservedBytes, b)
	budget.mutex.Unlock()
	for _, open := range engine.listOpenBases() {
		if isReserved && open.levels.Load() != nil {
			open.compactor.requestStep()
		}
	}
}
