# An added node and one restored node count as a restored majority, and the site refuses clients (open)

**Found by** the simulator: `TestRollingUpgrades`, seed 230973 at 3b2b32d7.

**Symptom.** A single site still refused clients on all four nodes 40 s after the last fault, and `node add` had not finished.
`standby suspend --allow-unreported-loss` was refused, because only one of the two shards counted as restored. Its error names a backup or `site detach`; neither was tried.
The simulator reported no loss or wrong answer up to that point. The check is right: only one disk of three was restored.

**Cause.** Node 3 started on a restored disk at 3.5 s, and further faults kept its mark until `node add` began at 7.6 s.
That moved shard 0 from nodes 1, 2, 3 to nodes 4, 2, 3. Node 4 received this placement 25 ms after its first state, while it still had the replacement mark of an empty disk.
`hasUncheckedVoters` examines every possible set of voters, and in the target set nodes 3 and 4 are a majority of unchecked disks.
Both stored the mark of a restored majority, although nodes 1 and 2 were a trusted majority of the actual voters. Peers cannot clear that mark.

**Extent.** It needs both marks at once. An added node normally drops its mark as soon as its state is confirmed.
Scripted runs that restored one node and then added another did not reproduce it, even with dropped messages.
By reading, a standby's check clears the marks, so only a site without a reachable standby stays unavailable.
To avoid it, run `node add` only when `status` shows no node that waits for the check of a restored disk.

**Options.** None was built.

| Option | Objection |
|---|---|
| Refuse `node add` while a node has the mark | It misses a restore during the move. |
| Start no move until the added node has dropped its mark | Probably the smallest fix, but not tried. It must not block the replacement of a dead node. |
| Ignore an empty disk that is only in the target set | The placement does not show whether it already votes. If it does, it can form a majority with the restored disk. |

**Test.** `restorecheck`: `TestAddedNodeDoesNotFormRestoredMajority` is an expected failure of the counting rule, and passes without the added node's mark.
A fix in the membership procedure needs another test. The seed still fails.
