# A diverged replica was deleted with acknowledged commits that it had synced but not applied

**Found by** an independent tester (a model), on the fixes for rolled-back majorities.

**Symptom.** Two replicas crashed under load, one was reverted in place, and the other returned later. Its last 1 to 4 acknowledged commits of about 1,200 were neither live nor exported, in 5 of 6 runs.

**Cause.** `divergedExport.openSources` read only the applied state. The commit index reaches the disk with the next entry, so a restart does not apply the last ones.
It also left out the replica's unmerged lost batches.

**Fix.** A stopped replica decodes the rest of its log without applying it (`shardstate.LogTail`). A vote without a decision there is exported as uncertain, because its entry may have reached no other replica.
The lost batches of its own forks are uncertain too, because the kept history may not have that fork.

**What remains.** If the rolled-back majority has every entry that the replica knows to be committed, nothing shows a divergence, and Raft overwrites the rest of the log (`TestOnlyUnappliedCommitSurvivesRolledBackMajority`).
The running replicas of two majorities hand over only applied entries.

**Cost.** The unapplied entries are in memory during the export. An acknowledged commit among them has an unknown outcome, so `reconcile apply` refuses it.

**Tests.** `unapplied-tail-not-exported`, `TestDivergedReplicaExportsUnappliedCommitAsUncertain`, `TestDivergedReplicaExportsItsLostBatches`, `TestLogTailMarksOnlyVotesWithoutDecisionAsUncertain`.
