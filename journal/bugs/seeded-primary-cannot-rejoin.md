# A primary that was initialized from a backup again could not rejoin

**Found by** an independent tester (a model), who followed the runbook for lost history.

**Symptom.** `init --from-backup` ran again on the primary of a restored deployment. The site was fenced and the standby was promoted, as intended, but `rejoin` waited for shard 0 without end.

**Cause.** The control leader read a resolved timestamp at the seed as zero, but not the last commit's. A rejoin waits until the first has reached the second, and a fenced site resolves nothing.

**Fix.** `omitSeed` covers the last commit too.

**Tests.** The scenario `rejoin-after-init-from-backup`.
