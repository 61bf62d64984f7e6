# A paused leader of a replaced primary acknowledged a repeated commit

**Found by** the simulator: `TestNodeThatMissedFenceServesNoStaleRead`, after data probes had changed its random sequence.

**Symptom.** A node resumed after the new primary's first commit, with a valid lease and without the fence. It acknowledged the repeat of an earlier commit. That commit was below the fork, but nothing had checked this.

**Cause.** A [fenced shard](fenced-shard-repeats-vote.md) refuses a repeated prepare. A deposed leader does not know of the fence, and answered from its applied state without a majority.

**Fix.** Such a vote is marked as repeated. A gateway that has only repeated votes fetches an epoch, which shows the fence, before it acknowledges.

**Cost.** One field, which 4ec7aff2 ignores, and one epoch fetch for a repeated commit that has needed none.

**What remains.** See the repeat that [joins a running transaction](repeat-joins-commit-after-fence.md).

**Tests.** `TestRepeatedVoteIsNotAcknowledgedAfterFence` in `gateway` with its mutant, and `TestFencedShardRefusesRepeatedPrepare` in `shard`.
