# The continuous backup and `watch` stayed on a replaced primary, and a restore silently lacked the new primary's commits

**Found by** an independent tester (a model), on the feed and backups.

**Symptom.** After a link cut, `standby suspend` and a promotion, the backup's covered period kept growing. A restore to a time 46 s after the promotion succeeded without any commit of the new primary.

**Cause.** An open stream ended only on a stall or for a better route. With a lifted limit, the old primary never stalls.

**Fix.** `Watch` drops its streams, before it delivers another batch, once any node has named a descendant of their timeline.

**Cost.** A feed reconnects once more after a switchover. A consumer that cannot reach the new primary still follows the old one.

**Tests.** Scenario `backup-stays-on-old-primary`.
