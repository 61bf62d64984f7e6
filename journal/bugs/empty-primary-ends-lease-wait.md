# An empty replacement of the old primary ended the lease wait

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** During a promoted site's lease wait, an empty machine started with the old primary's node ID and address. The promoted site then wrote, while the old primary still answered under its lease.

**Cause.** The wait ended once the other site was a standby of the new timeline, whatever its instance.

**Fix.** Only an instance that the replaced record names ends the wait early (A8).

**Cost.** Beside a replacement, the promoted site waits for the whole lease.

**Test.** The scenario `empty-primary-ends-lease-wait`.
