# `node recover` exports a transaction that was reported as aborted as a complete entry

**Found by** the simulator, in 2 of 400 runs of `TestRecoveryKeepsTransactionsWhole`.

**How it shows.** A leader logs a commit that reaches no follower, and fails. Its successor aborts the transaction. The other two disks are then lost, and `node recover`
continues from the former leader. The transaction has a complete entry, so `reconcile apply` would repeat what the client has retried.
Before all shards went back to one cut, such a commit became live instead.

**Cause.** Quorum recovery commits the survivor's whole log. It cannot drop the end, because a successor may as well have committed and acknowledged it.

**Fix.** The recovery record names the last vote that the survivor knew to be committed. Later votes are uncertain if the survivor wrote them itself, or if its group had over four voters.
It answers no query about them, and the fork exports them in batches with `LostBatch.uncertain`. Their entry is incomplete and has an unknown outcome, until another shard's decision or the standby's copy proves the commit.
An uncertain part has keys of its own, so it cannot replace that copy.

**Cost.** A commit that was acknowledged just before its leader failed, and that only this survivor has, is uncertain too: `reconcile apply` refuses it, and an operator must decide.
The record's field and the mark need deployment version 3.

**Since then.** [A follower's last votes are uncertain too](recover-trusts-follower-tail.md).

**Tests.** `TestRecoveryExportsNoAbortedTransactionAsCommitted` with its two mutants, `TestUncertainVoteNeedsProofOfItsCommit` and `TestUncertainCommitKeepsItsCertainCopy`.
`TestRecoveryKeepsTransactionsWhole` no longer excepts the case.
