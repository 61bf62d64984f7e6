# `promote` reported an empty loss window beside a restored primary node

**Found by** a tester. A primary with one replica had a node restored from a copy that preceded its switchover.

**Symptom.** `promote --force` said that no commit was lost, and an acknowledged one was.

**Cause.** A fence counted as unchecked only if the site knew no cut. The nodes beside the restored one knew one, so the fence's last commit was trusted.

**Fix.** A fence is also unchecked while any shard depends on restored disks.

**Test.** The scenario `restored-copy-from-before-switchover`.
