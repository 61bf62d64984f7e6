# A diverged replica was deleted with acknowledged commits that it had synced but not applied

**Found by** an independent tester (a model), on the fixes for rolled-back majorities.

**Symptom.** Two replicas crashed under load, one was reverted in place, and the other returned later. Its last 1 to 4 acknowledged commits of about 1,200 were neither live nor exported, in 5 of 6 runs.

**Cause.** `divergedExport.openSources` read only the applied state. The commit index reaches the disk with the next entry, so a restart does not apply the last ones.
It also left out the replica's unmerged lost batches.

**Fix.** A stopped replica decodes the rest of its log without applying it (`shardstate.LogTail`). A vote without a decision there is exported as uncertain, because its entry may have reached no other replica.
The lost batches of its own forks are uncertain too, because the kept history may not have that fork.

**What remains.** If the rolled-back majority has every entry that the replica knows to be committed, nothing shows a divergence, and Raft overwrites the rest of the log. [Observers](../observers.md) now keep that majority from running, so the commit stays live (`TestOnlyUnappliedCommitSurvivesRolledBackMajority`).
The running replicas of two majorities hand over only applied entries.

**Failed attempt at the first.** The commit "Export the log tail that a restarted majority replaces" spools the votes that an append, a row diff or a removal would replace, if terms were skipped in between. It needs no rebuild, and the test passes with it.
But a majority that has only crashed before those entries reached it leaves the same three disks. So plain crashes gave pending entries for transactions that had never committed, and the simulator's check of P8 failed
(seed 29 of `TestOverloadedSites`, seed 34 of `TestStandbyDiskLosses`). The attempt was reverted, because a crash of a majority is an ordinary fault,
while the loss needs a disk that is reverted to exactly the intact replica's last durable commit index or later.

**The trade-off.** B leads, and sends x to the follower A before its own sync. From then on, no message of B or C reaches an observer.
In run 1, B syncs x and acknowledges it. All three crash before A learns the commit index, and B gets its disk from before x. In run 2, they crash before B's sync.
The disks and observers are equal in both runs, and the second has only crashes. There B and C must decide x without A (P3), so they abort it.
So either plain crashes give entries for aborted transactions, or run 1 loses x without an entry.

This page first took that for a proof that no export is right. An independent tester (a model) showed that it is none:

- P8 allows an entry with an unknown outcome. Exporting the replaced tail as such entries would be truthful in both runs, at the price of needless entries after plain crashes.
  The simulator's check, which failed the attempt, is stricter than P8.
- The argument assumes that nothing tells the runs apart. It does not cover an override after which the intact replica holds the reverted node's later stamp, which is evidence of the revert. No export on that evidence has been tried.

If leaders synced before they sent, every commit would wait for two syncs in sequence, and A would still have to export each replaced entry. That was not built.
The loss is open, with these fixes left to try, and is a known issue (`TestUnnoticedRevertKeepsAcknowledgedCommit`).

**Cost.** The unapplied entries are in memory during the export. An acknowledged commit among them has an unknown outcome, so `reconcile apply` refuses it.

**Tests.** `unapplied-tail-not-exported`, `TestDivergedReplicaExportsUnappliedCommitAsUncertain`, `TestDivergedReplicaExportsItsLostBatches`, `TestLogTailMarksOnlyVotesWithoutDecisionAsUncertain`.
