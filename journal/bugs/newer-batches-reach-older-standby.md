# After `upgrade finalize --force`, a standby logged batches in formats that crashed its older nodes

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** The upgrade was finalized while a standby with three replicas was down. That site returned with the old binary, and its first node was upgraded.
The two others exited with `compressed block has an invalid length`, so the standby lost its majority.

**Cause.** A site stays at its deployment version while it has a live older node. Its one upgraded node could still connect to the primary, and appended the primary's
batches to the Raft log unchanged. The handshake guards only a connection's two ends, not the nodes to which one of them forwards data.

**Fix.** A change batch names its sender's deployment version, and `changestream.Receiver` drops it while its own site is below that. A raise restarts the stream.
The site state also has the other site's version, but it arrives later than the first batches, so it could not serve as the check. With three versions, the transport
must also close exactly the connections below the current version, and no longer waits for the latest one.

**Cost.** Two bytes per batch. Such a standby receives nothing until its last older node is upgraded or stopped. At an ordinary finalization, the stream pauses until the standby has raised its version.

**Tests.** `changestream`: `TestSiteBelowTheSendersVersionLogsNoBatch`. Scenario `newer-batches-reach-older-standby`.
