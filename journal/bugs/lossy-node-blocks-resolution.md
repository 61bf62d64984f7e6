# A node that received no large packets kept its leaderships, and transactions stayed in doubt for up to 28 s

**Found by** an independent tester (a model), on commits.

**Symptom.** Behind an MTU black hole, keys on healthy leaders stayed locked for 15 to 28 s, and `status` showed the node as up.

**Cause.** Heartbeats are small and have their own connection, so the failure detector did not see the stalled data connections.

**Fix.** The transport reports a data connection that the kernel ends after 1.5 s without an acknowledgment. Unless a pause or a partition explains that, the peer counts as dead
for 4 s, and each further stall renews it. Heartbeats on the data connection were not built: small ones pass on every new connection, and a queue would look like a failure.

**Cost.** A node whose actor reads nothing for 1.5 s, with a full mailbox, also counts as dead for 4 s.

**Tests.** `TestDataStallMakesBothEndsCountAsDeadUntilItStops`, `TestSenderAbandonsAConnectionThatMakesNoProgress`, and the scenario `lossy-node-blocks-resolution`.
