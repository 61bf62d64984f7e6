# A promotion after `node recover` dropped parts of lost transactions

**Found by** an independent tester (a model), on the fix of [the repeated merge](bug-repeated-merge-drops-undecided-entry.md).

**How it showed.** `node recover` exported undecided prepares, and the standby was then promoted at a cut between two votes of one transaction. The acknowledged transaction was not live, and its entry had lost a part or was gone.

**Cause.** `moveChunk` and `convertBatches` took a vote in the kept history as proof that the commit is kept. A cross-shard commit has the highest vote as its timestamp (T3), so one vote is only a lower bound.

**Fix.** Both merge such a part as possibly live. If a decided part or another vote is lost, `decodeEntry` and `joinEntry` remove that mark, so the entry can be complete. The format is unchanged.

**Cost.** If the promotion has kept the commit, its entry now stays too, which breaks P8. It is incomplete and has an unknown outcome, so `apply` refuses it, and an operator must check and dismiss it.
With a survivor 0.5 s behind, one run left 153 such entries after 1,181 acknowledged commits. Five runs at 0.2 s left none. This is a known issue, accepted because the loss was worse.
Removing them needs all votes, or the kept history's outcome, and the collector converts one shard's part at a time. That was not attempted.

**Tests.** `TestKeptVoteStaysUntilAnotherPartProvesTheLoss`. `TestKeptCommitOfUndecidedPreparesHasNoEntry` is the expected failure for the cost.

**Not investigated.** At b7c16bbb, `TestRecoveryKeepsTransactionsWhole -seeds 500` fails twice, with and without this fix. In seed 82 of `small`, a transaction that was resolved as committed has a marker that is neither live nor exported. In seed 500 of `large`, the recovery times out.
