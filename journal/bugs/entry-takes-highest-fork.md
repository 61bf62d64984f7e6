# An entry took the fork of its last part, which could hide a client's write from `reconcile apply`

**Found by** an independent tester (a model), from the code. It was shown in a unit test only.

**Cause.** Shards that roll back a diverged history each have their own fork, and `decodeEntry` kept the last one. A write between two of them did not count as a change.

**Fix.** The entry takes the lowest fork.

**Cost.** A write between the forks may count as a conflict for a part that it preceded.

**Test.** `reconcile`: `TestEntryTakesLowestForkOfItsParts`.
