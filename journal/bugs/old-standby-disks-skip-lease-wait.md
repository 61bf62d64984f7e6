# A standby on disks from before the upgrade was promoted without waiting for the read lease that it had granted.

- **Found by** an independent tester (a model), who read the read lease's code. It has not been shown on processes.
- **Cause:** the wait depended on the deployment version and on the primary's `allow_stale_reads` in the standby's state, and restored disks have old values of both.
- **Fix:** a control leader that has not heard the primary since it started waits whatever its state says, unless the live nodes have `allow_stale_reads` or one has an earlier binary.
- **Cost:** before `upgrade finalize`, a standby that restarts during the primary's outage delays its writes until one lag limit after that start.
- **Related:** `upgrade finalize --force` with the standby down stops reads at once, because the primary has no lease yet. It cannot grant itself one, since that standby may have been promoted without a wait. The command now says so.
- **Tests:** `TestStaleReadsOfThePreviousReleaseShortenNoWait`, since `allow_stale_reads` has been deleted.
