# A paused leader of a replaced primary acknowledged a repeated commit

**Found by** the simulator: `TestNodeThatMissedFenceServesNoStaleRead`, after data probes had changed its random sequence.

**Symptom.** A node resumed after the new primary's first commit, with a valid lease and without the fence. It acknowledged the repeat of an earlier commit. That commit was below the fork, but nothing had checked this.

**Cause.** A [fenced shard](fenced-shard-repeats-vote.md) refuses a repeated prepare. A deposed leader does not know of the fence, and answered from its applied state without a majority.

**First fix.** Such a vote was marked as repeated, and a gateway that had only repeated votes fetched an epoch. That missed a repeat that [joins a running transaction](repeat-joins-commit-after-fence.md).

**Fix.** [Every call needs a recent fetch](paused-node-reads-lost-row.md), so the mark is deleted.

**Test.** `TestVoteFromBeforeMissedFenceAcknowledgesNoRepeat` in `gateway`, with its mutant.
