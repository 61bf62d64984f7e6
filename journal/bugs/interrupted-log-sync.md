# A signal that interrupted a sync or an allocation of the log stopped the node

**Found by** an independent tester (a model), by reading the code.

**Symptom.** With `EINTR` injected, the log failed. It was not seen on a real file system.

**Cause.** Package `os` repeats interrupted calls, but Pebble's `SyncData` and `Preallocate` make the system calls directly.

**Fix.** The log repeats an interrupted allocation. After an interrupted sync it repeats the write too, so it does not rely on the state of the dirty pages. Any other error of a sync still stops the node.

**Cost.** None.

**Tests.** `wal`: `TestInterruptedSystemCallsAreRepeated`.
