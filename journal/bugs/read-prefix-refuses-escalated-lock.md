# An `Update` that read under a read prefix failed after two conflicts

**Found by** a tester, with the manual's own token. Half of the transactions that read `tracking/` and wrote `customs/` got `ErrPermissionDenied` beside a writer of `tracking/`.

**Cause.** After two conflicts, a client locks the keys that it has read. A lock needed a write prefix.

**Fix.** The role `write` may lock whatever it may read. Dropping those locks in the clients would let the transaction starve. The price is that such a caller can delay the prefix's writers.

**Limit.** Beyond 16 ranges, a client merges the ranges that it locks. A merged range that spans two prefixes is still refused. That is known only from reading.

**Test.** `TestPrefixesAndLimits`.
