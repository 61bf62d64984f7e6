# A restart of the primary keeps outage logs from starting

**Found by** the design of [outage logs](../outage-logs.md), and shown by an independent tester (a model).

**Symptom.** A standby node dies, and the primary restarts before its logs have begun. All writes are refused until that node returns, or `standby suspend`.
A standby node that [still runs](restart-beside-running-standby-node.md) no longer has that effect.

**Cause.** A started process ships nothing before every shard's history has been compared with the standby's, and only the dead node has it.

**Failed attempt.** Each cut is replicated with every shard's digest and last incarnation, and I let a restarted primary compare those instead.
That [lost a confirmed commit](restored-primary-passes-check-against-empty-log.md), so the proof now serves only processes that have been checked, or have run since before their promotion.

**Why it stays open.** The standby has the nodes H, which hosts the shard, A and B. Take snapshots of the primary and A at time t.

1. H dies at t, and the primary and A crash.
2. B hears nothing from t, and its connections close. H and A confirm a commit x. H dies, and the primary and A crash and get their snapshots.

When the primary and A start, all running nodes have the same disks and messages in both runs. Writing in the first forks the history below x in the second. Without A's snapshot, the same holds for an
acknowledged x above the cut, if A hears nothing either. Waiting for H reveals both. `status` and the refusal name that cause, and H.

A reviewer (a model) accepted this only for a crash of the whole primary beside a dead H, and notes that the second run is an unnoticed revert, which can lose commits in other ways too.
The same rule also stalls the cases below, if they fall between H's death and the log's first batch, which takes a twentieth of the lag limit. [One node's restart](unchecked-leader-blocks-outage-log.md) does after a clean stop, and mostly does not after a crash.
The simulator shows the first, and the scenario the second. The third follows from the code: 60 seeds of the restored `TestWritesOutlastStandbyFaultAfterRecovery` did not reach it.

| Case | Why the evidence at hand is not enough |
|---|---|
| Two nodes restart in turn, and the third stays up. | The third may have been cut off while the others elected a leader, shipped x to H, and were reverted. Its cut and its log then look as in an ordinary restart. |
| The whole primary stops cleanly. | The record of the stop proves that the disk has every write of that process, but not that no later one has run. One may have registered only with H as its external observer. |
| The nodes that `node recover` has given up start, with empty disks, as a shard's majority. | An empty disk hides no revert, but its earlier disk may have elected a leader that shipped to H while the survivor was cut off. |

The second has an untried remedy: ship only after two standby nodes have registered the process, and accept a cleanly stopped disk that all of the standby's other nodes vouch for without having restarted.
That ties the observers to the challenge, and needs a rule for standby nodes that are no observers. No code was written for it.

**Cost.** A standby with one replica and at least three nodes logs 22 to 25 bytes per changed shard with each cut, by calculation. Its speed was not measured.

**Tests.** The scenario `primary-restart-blocks-outage-log` and `TestWritesOutlastStoppedStandbyNodeAtPrimaryRestart` are expected failures.
`TestOutageLogsOutlastPrimaryRestart` and `TestOutageLogsOutlastRestartOfBothSites` restart after the logs have begun. `TestProofNeedsDigestAndIncarnationUpToCut` and `TestWritesOutlastRestoredStandbyDisk` cover the proof.
