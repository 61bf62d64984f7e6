# A standby that was promoted during its replacement became a second primary

**Found by** an independent tester (a model), following a lead from the code.

**Symptom.** `promote --force` reached the standby just as `standby attach` replaced it, and a partition left it with the witness. Both sites acknowledged writes, without an override.

**Cause.** Only the claimant checked that the record named it, and it skipped that check while it still heard the primary. The witness accepted any claim, and the new standby went on granting leases.

**Fix.** The witness accepts a claim or a reinstatement only from an instance that its record names (A7). A site already voted only on the proposals of its attached instance. A running promotion fails once the other site answers that the standby is not attached; those answers had kept it waiting.

**Cost.** The witness needs the new binary. The model has one more variant, which runs beside the others.

**Tests.** `sim`: `TestWitnessRefusesClaimOfReplacedStandby` and `TestPromotionFailsOnceStandbyLearnsOfItsReplacement`, each with a mutant. `arbiter`: `TestWitnessAcceptsOnlyProposerInRecord`, and `BROKEN_WITNESS_ACCEPTS_ANY_CLAIMANT` in the model.
