# After `node recover --allow-partial-transactions`, a commit that is live also has a pending entry

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The survivor had a commit above its resolved timestamp, and both sites had checkpointed since. After the recovery the commit was in the data, and the reconciliation log had an incomplete entry with the same write.

**Cause.** `State.applyRollback` drops the survivor's inherited commits only from the standby's delta. If the standby's tables are past the common timestamp, it exports every row above it.

**Fix.** The collector reads each row of a diverged base from the primary, and makes no entry if the version and the value are equal.

**Rejected designs.** The standby cannot match a row to the hashes of the inherited commits: a row has no transaction ID, and outcomes are kept for 30 s.
Matching timestamps alone could drop a lost row, because commits can share one.

**Deletions and overwritten rows.** That comparison misses them. `live-deletion-exported-as-row` began to pass when [a rollback learned to export whole commits](rollback-ignores-commit-archive.md), which also replays a standby's log
and omits the shared commits. No export is missing: a run had an entry for each of the 66 lost commits, with all 13 of its writes to the shard. Both scenarios now count the entries.

**Without a log or an archive.** [`site detach`](../detach.md) has replaced the flag, and both scenarios use it. But a restored primary that had run `standby discard-archive` still exported rows,
and a kept deletion or an overwritten row got an incomplete entry. That had two causes:

- A deletion had no version, so even one from before the fork was exported if a checkpoint spanned the fork. The key lists now store it.
- A rollback named its shared commits by hashes of their IDs. It now also names a timestamp up to which no leader of the restored branch has voted, and rows are exported above that.
  `inherited_up_to` alone is too low, because an inherited prepare commits at another shard's vote. The first close record after the restore has a fresh epoch, which is above that vote and below all new ones.

| Other option | Why not |
|---|---|
| Dropping the deletion of every key that the primary lacks | It hides lost deletions. |
| Sparing the inherited commits in `discard-archive` | Any leader change can be the restore, so the archive would need holes. Deletions below an ordinary fork would still be exported. |
| Hashes of the inherited keys in each incarnation | Their size is unbounded, and every checkpoint rewrites the incarnations. |

Only the chosen one was built.

**Row diffs and repeated rollbacks.** A row diff now copies each deletion's version. A second rollback, or a fork after a rollback, discarded what the primary shares and exported all rows as lost.
The replica now combines the records, and exports whole commits. The export of a [diverged replica](../../internal/shard/divergedexport.go) also claimed a loss for rows of an unproven history.

**Where the stored data cannot tell,** the entry has an unknown outcome. In each case, a history that has lost the write and one that has kept it leave the same data:

| Case | The two histories |
|---|---|
| A deletion from before deployment version 4 | A list at 8 names the key, and the fork is 5. Deletions at 4 and at 6 give the same list. An earlier list at 7 proves nothing, because a row diff repeats older deletions and its list looks like a checkpoint's. |
| A deletion by which a refill has undone a put | No commit has made it, and its list entry equals that of the first case. |
| A row up to `max_shared_timestamp` and above `shared_up_to` | The rollback has hashes of transaction IDs, and the row has none. An inherited prepare and a lost commit can write the same version. Before version 4, no first close record bounds that prepare, so every row is affected. |
| A second rollback whose unknown range reaches the first one's common timestamp | The first has truncated the incarnations, so the record is the same whichever of them the primary has. |

The primary's row does not decide these either, once it has been deleted or overwritten. `apply` refuses a single row in any case.

**Cost.** One read per exported row of a diverged base, and at most 12 bytes per deleted key in a key list.

**Tests.** `live-commit-exported-as-row`, `live-deletion-exported-as-row`, `TestDivergedRowGetsNoEntryOnlyIfThePrimaryHasItsVersionAndValue`,
`TestRowDiffCopiesVersionsOfDeletions`, `TestDeletionWithoutVersionHasUnknownOutcome`, `TestExportAfterRepeatedRollback`, and those of `internal/shard/divergedarchive_test.go`.
