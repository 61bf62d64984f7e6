# A promotion after `node recover` dropped parts of lost transactions

**Found by** an independent tester (a model), on the fix of [the repeated merge](repeated-merge-drops-undecided-entry.md).

**How it showed.** `node recover` exported undecided prepares, and the standby was then promoted at a cut between two votes of one transaction. The acknowledged transaction was not live, and its entry had lost a part or was gone.

**Cause.** `moveChunk` and `convertBatches` took a vote in the kept history as proof that the commit is kept. A cross-shard commit has the highest vote as its timestamp (T3), so one vote is only a lower bound.

**Fix.** Both merge such a part as possibly live. If a decided part or another vote is lost, `decodeEntry` and `joinEntry` remove that mark, so the entry can be complete. The format is unchanged.

**Cost.** If the promotion has kept the commit, its entry now stays too, which breaks P8. It is incomplete and has an unknown outcome, so `apply` refuses it, and an operator must check and dismiss it.
With a survivor 0.5 s behind, one run left 153 such entries after 1,181 acknowledged commits. Five runs at 0.2 s left none. This is a known issue, accepted because the loss was worse.
Removing them needs all votes, or the kept history's outcome, and the collector converts one shard's part at a time. That was not attempted.

**Tests.** `TestKeptVoteStaysUntilAnotherPartProvesTheLoss`. `TestKeptCommitOfUndecidedPreparesHasNoEntry` is the expected failure for the cost.

**Two failing seeds.** At 098df42e, `TestRecoveryKeepsTransactionsWhole -seeds 500` fails twice, as it does without this fix. In seed 82 of `small`, a site without a standby was recovered with `--allow-partial-transactions`, and a cross-shard commit's only writes were lost, while `Resolve` still reports it as committed. The checker waives that only if another write is live. In seed 500 of `large`, the simulator suspends the whole deployment for 76 s during the recovery, which times out and names its cause. Neither check was changed.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so only a rejoin exports kept votes, which [are no entry by themselves](../undecided-prepares.md). `TestKeptCommitOfUndecidedPreparesHasNoEntry` passes.
