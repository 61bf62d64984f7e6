# A replaced standby that kept running blocked automatic failover

**Found by** an independent tester (a model), on the witness.

**Symptom.** The new standby was shown as armed, and did not take over from a lost primary.

**Cause.** The witness kept two sites, and reported the silence of any site but the requester's.

**Fix.** A request names its other site, and probes name their instance. The witness counts only that site, without the instances that its record has replaced.

**Tests.** The scenario `replaced-site-blocks-auto-failover`. `witness`: `TestSilenceCoversOnlyTheRecordedOtherSite`.
