# A one-way cut after a handover offer left no primary

**Found by** an independent tester (a model), on the witness.

**Symptom.** The standby never got the offer, and the old primary stayed fenced, although both reached the witness.

**Cause.** The primary withdrew an offer only while it heard nothing. A standby that had claimed the record and then lost a shard also waited without a deadline.

**Fix.** The primary also withdraws once the standby reports that it hears nothing, and after 6 s in any case. After the same time, a standby returns a claim that it cannot use, by a reinstatement.

**Tests.** The scenario `one-way-cut-at-handover`. `sim`: `TestHandoverIsWithdrawnAfterOneWayCut` and `TestStandbyReturnsHandoverThatItCannotUse`.
