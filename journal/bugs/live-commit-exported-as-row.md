# After `node recover --allow-partial-transactions`, a commit that is live also has a pending entry

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The survivor had a commit above its resolved timestamp, and both sites had checkpointed since. After the recovery the commit was in the data, and the reconciliation log had an incomplete entry with the same write.

**Cause.** `State.applyRollback` drops the survivor's inherited commits only from the standby's delta. If the standby's tables are past the common timestamp, it exports every row above it.

**Fix.** The collector reads each row of a diverged base from the primary, and makes no entry if the version and the value are equal.

**Rejected designs.** The standby cannot match a row to the hashes of the inherited commits: a row has no transaction ID, and outcomes are kept for 30 s.
Matching timestamps alone could drop a lost row, because commits can share one.

**Deletions and overwritten rows.** That comparison misses them. `live-deletion-exported-as-row` began to pass when [a rollback learned to export whole commits](rollback-ignores-commit-archive.md), which also replays a standby's log
and omits the shared commits. No export is missing: a run had an entry for each of the 66 lost commits, with all 13 of its writes to the shard. Both scenarios now count the entries.

**What remains.** If neither the log nor an archive has the commits, rows are exported, and a kept deletion or an overwritten row still gets an incomplete entry. Dropping the deletion of every key that the primary lacks
would hide lost deletions. The expected failure is `TestKeptDeletionIsNotExportedWithoutLogOrArchive`.

**Since then,** [`site detach`](../detach.md) has replaced the flag, and both scenarios use it. The rest needs a restored primary that has run `standby discard-archive`.
A fix would keep the archive of the commits that the restored disks had, which are the only ones that both histories can have.

**Cost.** One read per exported row of a diverged base.

**Tests.** `live-commit-exported-as-row`, `live-deletion-exported-as-row` and `TestDivergedRowGetsNoEntryOnlyIfThePrimaryHasItsVersionAndValue`.
