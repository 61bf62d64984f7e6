# A restore of both sites left both down if the primary's copy was the older one

**Found by** a reviewer (a model), by reading, and reproduced on real processes.

**Symptom.** `status` advised `promote --force`, which was refused even with the override. Only `site detach` was left.

**Cause.** The primary fenced itself, because the standby had commits that it lacked. A restored standby could be promoted only after a working primary had checked it.

**Fix.** It can be promoted with the override if its primary is fenced for lost history, and has no commit above the standby's cut. Only the originals can then have a later confirmed commit. The loss window is open-ended.

**Limit.** If each site has commits that the other lacks, and the primary's are later, the refusal stays and names `site detach`. The fork could lie below a confirmed commit that survives in the primary's tables.

**Test.** The scenario `older-primary-copy-stops-both-sites`.
