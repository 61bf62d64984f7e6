# `node recover` left the site fenced if a survivor had died before its shard's first entry

**Found by** the simulator, in 7 of 200 seeds that kill a node within 2 s of the first start.

**Cause.** A replica without a `Mode` ignores incarnation records, including the one that marks the recovery. The standby's commits then counted as a loss that `node recover` does not explain.

**Fix.** A recovered shard that is complete only up to zero attributes every loss to the recovery, and fetches its history from the standby.

**Failed attempt.** Marking the first leader's incarnation instead changed nothing.

The search was for [another failure](early-leader-change-refills-standby.md).

**Test.** `TestRecoveryFromSurvivorThatDiedAtFirstStart`.
