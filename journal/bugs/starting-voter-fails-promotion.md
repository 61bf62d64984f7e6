# A promotion just after the standby's start failed with "was down before it had taken over"

**Found by** CI on a busy machine, in one run of `TestReleaseStandbyFencesReinitializedPrimary`.

**Symptom.** The command failed in its first step, although the site had been running since before it. Repeating it was safe.

**Cause.** A restarted replica that sees no leader skips a random number of terms, and answers only once its disk has that term. Two control voters elected a leader, which began the promotion.
The third, on a slow disk, then deposed it. A leader after skipped terms cannot prove that the site has kept running, so it failed the promotion. With 300 ms added to one node's `fsync`, real processes were deposed 1.5 s after their first election.

**Fix.** Within 10 s of a control voter's start, a new leader begins a promotion only once every live voter has accepted its term, or the command has waited for 5 s.

**Rejected.** The promotion could have outlasted skipped terms. But skipped terms are also how nodes without a leader record a suspension, after which it must fail.

**Cost.** Just after such a start, a voter with a stalled disk delays a promotion by up to 5 s. A dead voter delays none. A longer stall, or 2 s without a control leader, still fails it safely.

**Tests.** `TestPromotionOutlastsVoterThatSkipsTermsOnSlowDisk` with a mutant, and `TestPromotionStartsBesideVoterWhoseDiskStaysStalled`. The end-to-end test is unchanged.
