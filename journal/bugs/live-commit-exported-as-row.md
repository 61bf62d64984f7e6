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

Only the chosen one was built. Where it has no proof it exports the row: for a deletion that a row diff has copied or that precedes deployment version 4,
after a second rollback, and above `shared_up_to` if the restored log was the longer one. Whole commits in that last range get unknown outcomes too.

**Cost.** One read per exported row of a diverged base, and at most 12 bytes per deleted key in a key list.

**Tests.** `live-commit-exported-as-row`, `live-deletion-exported-as-row`, `TestDivergedRowGetsNoEntryOnlyIfThePrimaryHasItsVersionAndValue`, and those of `internal/shard/divergedarchive_test.go`.
