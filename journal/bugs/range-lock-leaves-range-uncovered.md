# A granted `lock_ranges` request left one of its ranges unlocked

**Found by** reading, and shown on processes by an independent tester (a model), on the commit path.

**Symptom.** An owner requested `[a, d)` and `[c, z)` while another held `[c, z)`. After the grant, a write to `m` went ahead, and the owner's range delete got `CONFLICT`.

**Cause.** The owner got the lock named after its second range for its first. A lock covered only the range for which its owner had changed.

**Fix.** A lock covers every range for which it is granted.

**Test.** `locks`: `TestOwnerOfALockThatIsNamedAfterItsSecondRangeCoversBoth`.
