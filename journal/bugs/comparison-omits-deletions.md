# A comparison by rows exports no lost deletion

**Found by** a model, by reading, after `TestReleaseDataWithLostHistoryIsComparedByRows` had failed for another reason.

**How it showed.** A base without a common timestamp had checkpointed a deletion that the primary lacks. The refill brought the row back, and the log had no entry.

**Cause.** The comparison reported only the differences of the rows that the base has.

**Fix.** It also reports the keys that only the primary has, and exports a deletion for each that the base's key lists name.
If the lists do not reach back to the start, nothing tells a deleted row from one that never arrived. Each such key then gets an entry with an unknown outcome.

The first fix ignored all lists once the oldest had been dropped, and so omitted a listed deletion of a key that the primary had rewritten. The comparison now reads every retained list.

**A rewritten key.** The first two fixes skipped an unlisted key if the primary's version was above the fork. That omitted the lost deletion of a shared row that the primary had overwritten.
Three attempts at a whole-system test missed it. The primary serves its rows as of the fork until its checkpoint passes the fork, so the shard test checkpoints the rewrite and restarts the primary. No entry was exported.

| Option | Result |
|---|---|
| Skip versions above the fork | Unsound. A rewritten key and a key that the primary has created give the comparison equal inputs. |
| Consult the primary's key lists | Not built. It needs a new message, and those lists are dropped by the same budget, so the ambiguous case remains. |
| Export every unlisted key with an unknown outcome | Chosen. The comparison no longer receives the primary's version. |

The cost is an entry for each key that the primary has created between the fork and the rows that it serves. After a reinitialization, that can be all of its keys.
It arises only if the base has neither a common timestamp nor complete key lists, and `apply` refuses these entries.

An export of rows from a known fork [makes the same comparison](../unaffected-entries.md#a-deletion-in-the-gap), at the same cost, if its commits have a gap and its key lists start after the fork.

**Wrong guess.** The failed test looked like this loss, and was none. Its deletion was in the surviving history. The entry that it expected was the old put, which both histories have,
and which [a comparison at the base's checkpoint](migrated-standby-exports-live-row.md) rightly omits. It now waits until the survivor has checkpointed the deletion, so that the rows do differ.

**Tests.** `TestComparisonExportsLostDeletion`, `TestComparisonExportsDeletionFromIncompleteKeyLists`, `TestComparisonWithoutKeyListsExportsDeletionWithUnknownOutcome`,
`TestComparisonExportsUnlistedDeletionOfRewrittenKey` and `TestComparisonWithCompleteKeyListsOmitsKeyCreatedByPrimary`.

**The same mistake in a row export from a known fork.** If the key lists began after the fork, `ChangeReader.ReadPage` only scanned rows, and so also dropped the deletions that the retained lists had.
It now reads those lists beside the scan (`TestChangeReaderReportsRetainedDeletionsIfListsStartLater`).
