# A comparison by rows exports no lost deletion

**Found by** a model, by reading, after `TestReleaseDataWithLostHistoryIsComparedByRows` had failed for another reason.

**How it showed.** A base without a common timestamp had checkpointed a deletion that the primary lacks. The refill brought the row back, and the log had no entry.

**Cause.** The comparison reported only the differences of the rows that the base has.

**Fix.** It also reports the keys that only the primary has, and exports a deletion for each that the base's key lists name.
If the lists do not reach back to the start, nothing tells a deleted row from one that never arrived. Each row whose version the histories may share then gets an entry with an unknown outcome.
Exporting every missing key would list the whole database after a reinitialization.

**What remains.** Without complete key lists, a lost deletion gets no entry if the primary has written the key after the histories parted. Every export of rows has that limit.

**Wrong guess.** The failed test looked like this loss, and was none. Its deletion was in the surviving history. The entry that it expected was the old put, which both histories have,
and which [a comparison at the base's checkpoint](migrated-standby-exports-live-row.md) rightly omits. It now waits until the survivor has checkpointed the deletion, so that the rows do differ.

**Tests.** `TestComparisonExportsLostDeletion` and `TestComparisonWithoutKeyListsExportsDeletionWithUnknownOutcome`.
