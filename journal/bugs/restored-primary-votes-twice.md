# A restored primary continues through a witness that has missed a promotion

**Found by** an independent tester (a model), on the witness.

**Symptom.** After `witness remove` and a promotion, the old primary was restored from earlier copies. The removed witness still ran, and `standby suspend` made a second primary without the override.

**Cause.** Restored disks have lost the site's votes. Whatever the two sites had decided without the witness, it and the restored site could decide differently.

**Fix.** A suspension on unchecked restored disks needs the other site or the override. Telling the witness of its removal was rejected: it may be unreachable then, and can miss a promotion in the same way.

**Test.** `TestRestoredPrimaryDecidesNothingWithWitnessAlone`.
