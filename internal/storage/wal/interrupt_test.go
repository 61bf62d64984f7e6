package wal_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestInterruptedSystemCallsAreRepeated(t *testing.T) {
	t.Parallel()
	for _, kind := range []errorfs.OpKind{errorfs.OpFileSyncData, errorfs.OpFilePreallocate} {
		var callCount atomic.Int32
		memory := vfs.NewCrashableMem()
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && callCount.Add(1)%3 != 0 {
				return syscall.EINTR
			}
			return nil
		}))
		appendRange(t, openLog(t, fs, "wal", wal.Options{}), 1, 5, 100)
		checkRange(t, openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}), "wal", wal.Options{}), 1, 5, 100)
		if callCount.Load() == 0 {
			t.Errorf("no operation of kind %v was interrupted", kind)
		}
	}
}
