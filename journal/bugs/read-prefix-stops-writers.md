# A token that could only read a prefix stopped its writers

**Found by** an independent tester (a model), who showed that a documented delay had no bound.

**How it showed.** The token renewed a range lock once a second, and the owning team's writes failed after 30 s. By the code, any `write` credential could do the same to the system keys.

**Cause.** The role `write` could lock whatever it could read, since [a refusal had failed transactions](read-prefix-refuses-escalated-lock.md).

**Fix.** A caller gets locks only on what it can write. The request still succeeds, and reads all of its keys. A lock range is reduced to its part under the first write prefix that it overlaps.
The system keys, except those of jobs, are skipped for every client.

**Cost.** A transaction that reads a busy key under a read-only prefix can conflict until its deadline. A `Get` with a lock owner checks each key's prefix once more.

**Test.** `TestGetLocksOnlyWritableKeysAndReadsAll` and `TestLockRangeIsReducedToItsWritablePart`.
