# A merged lock range covered only the first write prefix

**Found by** an independent tester (a model), by reading the Java client.

**How it showed.** Clients merge over 16 ranges into wider ones, so an update under two prefixes could starve.

**Cause.** The node reduced a range to its part under the first write prefix.

**Fix.** The gateway locks the distinct parts under all of them, after it has checked the number of ranges.

**Test.** `TestLockRangeIsReducedToItsWritableParts`.
