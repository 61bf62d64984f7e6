package tiers

import (
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// AsyncLookup is Version.Get in steps that never block.
type AsyncLookup struct {
	version *Version
	keys    [][]byte
	// group is nil before the first step. After LookupWouldBlock it may have unread requests, and is left to the garbage collector.
	group *lookupGroup
}

// NewAsyncLookup returns a lookup of keys. The caller must hold version during each step and until its notification.
func (version *Version) NewAsyncLookup(keys [][]byte) AsyncLookup {
	return AsyncLookup{version: version, keys: keys}
}

// RunStep is that of storage.Lookup, except that visit gets changes, as in Version.Get.
func (l *AsyncLookup) RunStep(notify func(), visit func(keyIndex int, change storage.Change)) storage.LookupStatus {
	if l.group == nil {
		if !l.version.isLoaded.Load() {
			return storage.LookupWouldBlock
		}
		l.group = lookupGroupPool.Get().(*lookupGroup)
		if l.group.start(l.version, l.keys, table.RandomAccess) != nil || len(l.group.lookups) < len(l.keys) {
			return storage.LookupWouldBlock
		}
	} else if !l.group.batch.FinishRead() {
		return storage.LookupWouldBlock
	}
	for l.group.batch.GetBytes() == 0 {
		isPending, err := l.group.finishRound(table.RandomAccess)
		if err != nil {
			return storage.LookupWouldBlock
		}
		if !isPending {
			l.visitResults(visit)
			return storage.LookupFinished
		}
	}
	if !l.group.batch.CanStartRead() {
		return storage.LookupWouldBlock
	}
	l.group.batch.StartRead(notify)
	return storage.LookupPending
}

func (l *AsyncLookup) visitResults(visit func(keyIndex int, change storage.Change)) {
	for index := range l.group.lookups {
		visit(index, l.group.lookups[index].getResult())
	}
	l.group.reset()
	lookupGroupPool.Put(l.group)
}
