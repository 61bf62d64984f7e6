# Nothing expired after `site detach`

**Found by** an independent tester (a model), on expiry.

**Symptom.** A detached site with an empty reconciliation log kept rows with a TTL of 1 s for ever, and `status` reported no problem.

**Cause.** Expiry pauses while deletions are recorded. The sweeper ended a recording only once the standby's cut had passed its last step, and a deployment without a standby has no cut.
So such a deployment also kept writing tombstones and read marks.

**Fix.** The sweeper uses the rule by which lost batches are discarded: without a standby, a commit is in all sites.

**Test.** Scenario `detached-site-never-expires`.
