# Nodes that `node recover` has given up keep serving through the witness

**Found by** an independent tester (a model), on the witness.

**Symptom.** Two primary nodes reached only each other and the witness. Without any override, either the recovery or a later promotion made a second primary.

**Cause.** A re-formed control group is a second copy of its site's vote, so that site and the standby no longer intersect that site and the witness. The recovery needed only a recent reply of the witness, and a promotion needed none.
The model treats a site as one process, and could not show this.

**Fix.** While a second majority may run, a timeline starts only once every arbiter that could grant its leases has the claim. The promotion's loss window is then open-ended.

A re-formed standby had the same flaw: it granted leases while its given-up majority had failed over automatically. That majority could also do so later, so no reply of the witness proves anything, and the order now needs the override.

**Tests.** `TestGivenUpMajorityWithWitnessBlocksRecoveryAndPromotion` and `TestRecoveryOfStandbyWithSilentMajorityNeedsOverride`.
