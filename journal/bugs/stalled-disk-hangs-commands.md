# Commands that reached a node with a stalled disk never ended

**Found by** an independent tester (a model), on node faults.

**Symptom.** With one node's file system frozen, 4 to 7 of 15 `verify` commands printed nothing for 60 s.

**Cause.** Every audited call first synced its record, without a timeout. Commands took the first available node that answered.

**Fix.** Commands prefer a node without a slow disk. Records queue for one writer per role, and a call waits for at most 5 s. The record is stored when the disk works again. Beyond 1,024 waiting records, a `GAP` record stands for the rest.
`audit` reports such a node's error.

**Option not taken.** Refusing the command. As with a full disk, the audit log must not prevent a failover.

**Cost.** If a node dies during the stall, a command that it has run meanwhile is only in the node's log.

**Tests.** The scenario `stalled-disk-hangs-commands`, `TestStalledDiskBlocksNoCallAndQueueIsBounded` and `TestNodeWithSlowDiskDoesNotDecideTheSearch`.
