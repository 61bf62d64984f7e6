# `reconcile apply` ended when the control group had no leader

**Found by** an earlier review (a model), as a documented limit. An independent tester (a model) reproduced it.

**Symptom.** Two of three nodes paused for 3 s, and the command failed with "may have been applied".

**Cause.** Only reads were repeated, and no unknown outcome was resolved.

**Fix.** A settlement repeats its reads and refused commits for as long as a client does, 30 s, and resolves unknown outcomes. A longer outage ends the request.

**Rejected.** Planning the commit again without a resolution would take its own mark for another request's.

**Cost.** On a site that stays unavailable, the command fails after 30 s instead of 5.

**Test.** `reconcile`: `TestApplyOutlastsElection`, `TestLongOutageEndsRequest`.
