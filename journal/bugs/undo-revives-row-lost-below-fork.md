# After restored disks and a promotion, `undo` wrote a row of the lost history

**Found by** an independent tester (a model), on backups.

**Symptom.** "reverted 1 rows" for a row that the live history never had. The backup recorded the same commits as kept.

**Cause.** The feed reports a fork before it checks a token's proof. If one segment spanned both the rollback and the fork, all its commits up to the fork counted as kept.

**Fix.** The backup asks the feed whether the proof of that segment's token holds at the fork. If not, only the preceding segments count as kept.

**Cost.** One more feed request. A change of a shard's leader between the fork and the end of that segment also changes the proof, so `undo` refuses a window that ends in the segment's kept part, and `restore` needs `--include-lost-commits` there. A segment for each proof would be exact, but a rolling restart would then write one for every change of leader.

**Tests.** The scenario `undo-revives-row-lost-below-fork`.
