# `node remove` of a running node ended the snapshots that only it held

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** `node remove` printed `Done`, and an `export --standby` failed with `snapshot expired`, although no node had stopped.

**Cause.** A move does not copy snapshots. The former node keeps serving them, but gateways ask only members.

**Fix.** While nodes are leaving, heartbeats list each node's snapshots by shard. The removal finishes once no leaving node has the last copy of a readable one, and names that node meanwhile.
Asking removed nodes instead would have failed as soon as the operator stopped the machine.

**Cost.** A removal can last as long as a backup or export, and counts as a running membership change until then. `snapshot release`, or stopping the node and repeating the command, ends the wait.
In that state, the simulator's operator requires that the named node has the last copy of a readable snapshot, and releases only such snapshots.

**Tests.** `control`: `TestRemovalWaitsForLastCopyOfSnapshot`. The scenario `node-remove-drops-snapshot`.
