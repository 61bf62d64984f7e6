# Assigning an earlier value to a `OneShot` variable made its copies commit other rows

**Found by** an independent tester (a model), on the fixes to jobs, transactions and timelines.

**Symptom.** Three acknowledged commits all wrote the last key.

**Cause.** The check for shared memory compared only the owner's address and its count of `Reset`s, which both match after such an assignment.

**Fix.** It also compares the number of elements.

**Cost.** None.

**Tests.** `client`: `TestAssigningAnEarlierValueKeepsLaterCopies`.
