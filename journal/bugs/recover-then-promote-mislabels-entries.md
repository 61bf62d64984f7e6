# After `node recover` and a promotion of the standby, entries named the wrong timeline and reported false changes

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** `node recover` exported commits while the link was down, and the standby was then promoted. Their entries named the promotion's timeline, absent keys had `changed_since_fork`, and `apply --all` refused them.

**Cause.** The lost batches kept the fork of the recovery, which the kept history does not have.

**Fix.** The collector lowers a batch's fork to where the kept history leaves the batch's timeline.

**What remains.** If the promotion's fork is the higher one, the entry keeps the lower, and keys can falsely count as changed, so `apply` needs `--overwrite`. Raising the fork was tried and dropped: entries that the old primary had
merged do not record whether their history had diverged, and for those a higher fork would hide true changes. An undecided prepare keeps its fork, which is part of its key.

**Cost.** None.

**Tests.** `recover-then-promote-mislabels-entries` and `TestEntryOfRecoveryTakesLowerForkOfPromotion`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so a promotion no longer forks above a recovery (`TestPromotionAfterRecoveryKeepsNothingThatWasExported`).
