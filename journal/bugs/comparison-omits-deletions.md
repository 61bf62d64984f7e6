# A comparison by rows exports no lost deletion

**Found by** a model, by reading, after `TestReleaseDataWithLostHistoryIsComparedByRows` had failed for another reason.

**How it showed.** A base without a common timestamp had checkpointed a deletion that the primary lacks. The refill brought the row back, and the log had no entry.

**Cause.** The comparison reported only the differences of the rows that the base has.

**Fix.** It also reports the keys that only the primary has, and exports a deletion for each that the base's key lists name.
If the lists do not reach back to the start, nothing tells a deleted row from one that never arrived. Each row whose version the histories may share then gets an entry with an unknown outcome.
Exporting every missing key would list the whole database after a reinitialization.

The first fix ignored all lists once the oldest had been dropped, and so omitted a listed deletion of a key that the primary had rewritten. The comparison now reads every retained list.

**What remains.** A lost deletion that no retained list has gets no entry if the primary has written the key after the histories parted.
In one history a shared row is deleted in the base. In another the key first exists when the primary writes it. Both leave the base without a row or a listed key,
and the primary with the same row, so the comparison's inputs are equal. Lists that the primary still has from before the fork could tell some of these apart. They are not consulted.
The omission is known from reading alone: in three attempts at a test, the rewritten key still got an entry with an unknown outcome, probably because the primary served its rows as of the fork.

**Wrong guess.** The failed test looked like this loss, and was none. Its deletion was in the surviving history. The entry that it expected was the old put, which both histories have,
and which [a comparison at the base's checkpoint](migrated-standby-exports-live-row.md) rightly omits. It now waits until the survivor has checkpointed the deletion, so that the rows do differ.

**Tests.** `TestComparisonExportsLostDeletion`, `TestComparisonExportsDeletionFromIncompleteKeyLists` and `TestComparisonWithoutKeyListsExportsDeletionWithUnknownOutcome`.
