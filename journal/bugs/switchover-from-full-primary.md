# A switchover from a primary with full disks hangs

**Found by** a reviewer (a model).

**Symptom.** The roles changed, the command never returned, and the new primary refused writes.

**Cause.** The old primary could not log change batches, so it confirmed no cut. Nothing checked that beforehand, and the last step had no timeout.

**Fix.** `switchover` refuses, and names `promote --force`, which lifts the limit. For any other cause, it returns after 15 s and names `standby suspend`.

**Test.** The scenario `switchover-from-full-primary`, and `TestWitnessDecidesHandoverWithoutLink`.
