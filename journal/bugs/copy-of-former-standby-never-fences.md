# A primary on a copy from its time as the standby never fenced itself

**Found by** a tester. A node of a one-replica primary was restored from a copy that preceded the switchover.

**Symptom.** The site stayed an unavailable primary, and `status` advised starting nodes or `standby suspend`. A forced promotion worked.

**Cause.** The copy's log ended below the fork, so applying the primary's Mode made its base stale. A stale leader ignored all acknowledgments, and gave no verdict on the standby's history.

**Fix.** Such a leader reports lost history once the standby acknowledges a timestamp above the fork (H2).

**Test.** The scenario `copy-of-former-standby-never-fences`.
