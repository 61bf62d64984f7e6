# While release 4d6bfe6 takes part, a started node ships on a history check from before its start

**Found by** a model that read the rule for challenges. It is closed: that release [can no longer take part](../minimum-version.md).

**How it shows.** A leader of that release, or one whose standby runs it, reports `HISTORY_ASSUMED`. The control leader counts that as an answer to every challenge, so a rollback during the upgrade can go unnoticed.

**Why no fix exists.** That release is frozen. Its acknowledgments have a timestamp and no incarnation, token or nonce, and a rolled-back shard issues the same timestamps again. So take two runs in which a node restarts, once on its own disk
and once on a reverted one, and in which the shard passes the standby's timestamp before they meet. The old standby sends the same bytes in both. A new node must ship in the first run, because
every step of a rolling upgrade is such a restart, and writes would stop at the lag limit otherwise. It therefore ships in the second too.

A standby that is ahead of the restarted shard is still detected by its timestamp. From deployment version 2, every verdict needs a proof. `verify` finds a divergence afterwards.

**Test.** `TestStartedNodeDistrustsOutdatedVerdict` and `TestReleaseBelowOldestVersionRefusesRollingUpgrade`.
