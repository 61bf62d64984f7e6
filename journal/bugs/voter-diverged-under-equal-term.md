# A voter whose log had diverged under an equal term refused every row diff, and was never rebuilt

**Found by** the simulator, in `TestStandbyDiskLosses`. That trigger was removed, and the cause remained.

**How it showed.** The voter stayed behind for good, so its shard had one copy fewer.

**Cause.** The voter compared all term ends with the leader's, saw the difference, and answered with an acknowledgment. That names one entry, which the leader had too, so it ordered no rebuild.

**Fix.** If the leader cannot see the difference, the voter decides alone, by the same poll as for any other deletion: it gives up its log only if most voters lack it.
The poll then carries the term ends, because the other voters have an entry with the same term and index.

**Cost.** None. An earlier release ignores the added field and claims the entry, so the voter waits for the end of the upgrade.

**Test.** `TestVoterThatDivergedUnderEqualTermIsRebuilt`
