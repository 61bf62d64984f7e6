# A restored primary served beside the machines that it was copied from

**Found by** independent testers (models), on the [votes of restored sites](replaced-control-group-inherits-vote.md).

**Symptom.** East continued with the witness behind a partition. Copies of its disks started with `--restored` beside the standby. Both acknowledged writes, and a promotion reported no loss.
It took a standby that knew no later commit, a restored standby, or a current node on the copies' side.

**Cause.** The standby's check shows that the copies lack none of its commits, and nothing about the originals. Both held the same claim, so each got leases from the arbiter on its side.

**Fix.** Rule A10, in `failover/restoreclaim.go`. The copies take a claim of their own, and serve one lease after every arbiter has adopted it. Originals that learn of it fence themselves for good.
Until then the copies change nothing else in the record, or they could enroll a new witness or standby and count that as every arbiter. The exception for two restored sites is deleted.
A copy from before deployment version 5 falls under the rule as soon as the standby tells it the version.

**Errors on the way.** The control leader counted its own process as checked before the continuation, so it shipped during the wait, and the standby served a lost `min_timestamp`. It now waits like the other nodes.
A first version also fenced a restored primary for its own next claim, as in `node recover`. Only the adoption of a claim fences now.
The override was refused if only some shards were restored, although the standby had checked them, so the site never served again. New seeds of `TestRevertedDisks` showed that in 11 of 400 runs.

**Rejected.** A recovery's new timeline would have reused `node recover`'s steps, but its fork would replace the history check. A claim in the same term can rank below a pending proposal of the originals, which would keep the standby's leases.
The standby's time since its last grant could shorten the wait. It counts every new record as a grant, and the copies' own requests too, so that was not built.

**Cost.** Three fields, at deployment version 5. A restored primary serves one lease later: 2.5 s with a witness, and one lag limit without.
It needs `standby suspend --allow-unreported-loss` if the standby is restored too or the witness has lost its vote, and without a witness if the limit was lifted or the standby has restarted.
A relayed vote no longer suffices. Directories that `cp` has moved count as restored, and so does a reverted majority that the observers have noticed. No node can tell those from copies.

**Changed tests.** Four scenarios that restore both sites now follow the advice of `status`, in `lib/disk_snapshots.sh`, and two that suspend a restored primary behind a cut link pass the flag. The simulator's operator passes the override where `sim/lostvotes.go` finds that the manual requires it.
400 seeds of `TestRevertedDisks`, which needed no operator before, pass it 101 times. `TestOnlyADiscontinuityStartsATimeline` waits for the lease.
At version 5, `TestRestoredDisksWithLiftedLimitServeOnlyAfterNewSuspension` requires that the relayed vote is not enough.

**Not covered.** A single site has no arbiter, so [its copy needs the override](single-site-copy-serves-beside-original.md). The arbiter's model has no copies.

**Tests.** Scenarios `checked-primary-copy-serves` and `old-copies-serve-beside-survivor`. `sim/restoreclaim_test.go`, with mutants, and `failover/restoreclaim_test.go`.
