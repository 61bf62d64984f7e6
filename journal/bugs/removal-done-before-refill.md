# `node remove` gives up a standby's last copy before its refill has ended

**Found by** an independent tester (a model), on the fixes of `node remove`.

**Symptom.** The command printed "Done" while the new replicas were empty. The primary then lost its majority, and 26 of 60 acknowledged rows were live or exported.

**Cause.** The refill needs a new group, and forming it makes the removed node's replica obsolete.

**Fix.** The replacement [stages the rows first](../staged-removal.md).

**Test.** The scenario `removal-done-before-refill`.
