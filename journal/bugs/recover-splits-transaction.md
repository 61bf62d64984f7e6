# `node recover`, and keeping the primary's history after a loss, left a cross-shard transaction on only some of its shards

**Found by** a model that audited the manual's caveats. The guarantees stated it as an exception to P2.

**How it showed.** A replica of shard 0 was down during a commit of 64 rows, and the other two lost their disks. After `node recover --force`, the rows of the
other shards existed and those of shard 0 did not. The same happened when the replicas of one shard were rolled back and an operator promoted the fenced primary.

**Cause.** Each shard continued from whatever it had. A new timeline began only if the standby showed a loss, and then above every commit.

**Fix.** Both procedures fork all shards at one timestamp, up to which none lacks a commit (H7).

- The survivor's first record says how far it is complete. From then on the shard serves nothing, ships nothing, and aborts no ID that it does not know.
  The control leader fences the site and promotes it at the lowest such timestamp, so an interrupted command changes nothing about the result.
- After lost history, the standby's shards send all of their incarnations. The fork is the lowest end of a common history, also of a shard whose standby is only behind, because that can hide a loss.
  If every later commit was made after the loss, as in a site that was initialized again, the site keeps them all.
- Prepares in doubt are above the fork and are exported, because the shard that knew their outcome may have lost it.
- Checkpoints stop, and every current replica reports how far it can go back. If one cannot, the promotion fails, and names the standby's promotion and `--allow-partial-transactions`.
  The command makes the same check on the survivors first, with a margin of 1 s for their unapplied entries, so that a clear case changes nothing.

**The end of the survivor's log.** A follower learns that a close record is committed only with the next one, while the other shards' checkpoints reach it within seconds. Trusting only applied entries
would thus refuse an up-to-date survivor. Trusting the whole log is wrong: a deposed leader can log a close record above its successor's commits (`TestRecoveryDistrustsUncommittedCloseOfDeposedLeader`).
So the tail counts only if another node wrote it, and the group has at most four voters, where those two block every election.

**Failed attempt.** I first marked everything that the fork removes as diverged. The simulator then promoted the standby before it had heard of the fork, and 2 of 16 seeds
had a transaction that was both live and exported. Now only a shard that has seen its standby's other history sets that mark.

**What remains.**

- Tables hold one version of a row. Once they have a commit above the cut, no whole state exists in the site. With the lag limit in force the standby then has a later cut.
  Preventing that without a standby would make checkpoints wait for every voter, so one dead node would fill the memory.
- Two lost nodes that start with their old disks, and reach neither a survivor nor the standby, serve the old state. They get exactly the inputs of a restart after the death of the
  third node, in which P3 requires them to serve, so no protocol can tell the two apart (`TestLostNodesWithoutAnyWitnessServeNoStaleRead`). They now wait for their [observers](../observers.md) in both cases.

**Cost.** The healthy shards' commits above the cut move to the reconciliation log: up to the lag limit of them, or all since the loss while it is lifted. Every `node recover` of a shard now starts a timeline.
A standby whose tables are above the cut is refilled. The record needs deployment version 3, so below it both commands refuse without the flag. A site without a standby used to keep its lost batches for good, and now discards them once merged.

**Tests.** `recover-splits-transaction`, `TestPrimaryThatHasLostHistoryIsNotPromoted`, `TestLostNodesWithOldDisksServeNoStaleRead`, `TestRecoveryKeepsTransactionsWhole`, which replays the whole history,
`TestPromisesAcrossNodeRecovery` on processes, and the mutants of H7. `TestLostHistory` now checks atomicity for either kept history.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so a recovery fetches what the standby has, and a primary that has lost history is not promoted.
