# An `Update` that read under a read prefix failed after two conflicts

**Found by** a tester, with the manual's own token. Half of the transactions that read `tracking/` and wrote `customs/` got `ErrPermissionDenied` beside a writer of `tracking/`.

**Cause.** After two conflicts, a client locks the keys that it has read. A lock needed a write prefix.

**Fix.** The role `write` may lock whatever it may read. Dropping those locks in the clients would let the transaction starve. The price is that such a caller can delay the prefix's writers, which [a later fix](read-prefix-stops-writers.md) has removed.

Beyond 16 ranges, a client merges those that it locks, and the tester showed the same failure for a range that spanned two prefixes. The server now ends such a lock with its first prefix.

**Test.** `TestPrefixesAndLimits`.
