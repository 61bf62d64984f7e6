# A commit that is sent again after a restore is both live and exported

**Found by** the simulator, once a model had extended its checks to runs with lost history. It has not been reproduced on processes.
The fix below covered only disks that are known to be restored. [Random timelines](../continuations.md) have replaced it.

**How it shows.** The primary loses a commit that the standby has, `standby suspend` lifts its limit, and the client sends the request again. After the repair, the transaction is live
and also has a reconciliation entry, or has two entries: about 7 of 100 seeds. An operator could apply it a second time.

**Cause.** The primary has lost the outcome, and commits the request again. The export takes only inherited commits for shared ones.

**Fix.** When `standby suspend` waives the check of a restored shard, the sequencer skips 2^30 epochs, and all IDs below them expire as they do at a promotion.
A repeated commit or a `Resolve` that finds no commit reports a permanently unknown outcome. "Aborted" would make the client repeat the transaction under a new ID.

**Cost.** That answer also replaces a true abort. The site's state has a new field, from deployment version 3. Each such waiver uses a sixteenth of the distance to the epochs of a later timeline.

**Attempts.**

- Expiring only the epochs that the restored sequencer had issued left 7 of 150 seeds: an election after the copy gives the lost history higher ones.
- Not tried: expiring IDs at every suspension of a restarted primary. It cannot tell a rollback from a restart, so ordinary restarts would get unknown outcomes, and copies with a lifted limit need no suspension.
- Not tried: comparing each exported commit with the kept history. Shards forget outcomes after about 30 s, so that needs a search of their logs.

**Tests.** `TestRestoredPrimaryCommitsNoEarlierID`, and the restored sites of `TestLostHistory`, in which 600 seeds pass. `TestRepeatedCommitAfterRollbackTakesEffectOnce` covers the unnoticed rollback.
