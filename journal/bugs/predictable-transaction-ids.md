# One team could abort another's transactions

**Found by** an independent tester (a model), on access control.

**How it showed.** A token with the write prefix `customs/` resolved the IDs between two of its own from `Begin`. All 20 commits of another team failed with `CONFLICT`.

**Cause.** Such an ID ended with a counter of the node, and a shard aborts by ID alone.

**Fix.** The last 32 bits are the low 8 bits of the node's ID, and a 24-bit counter under a Feistel cipher whose key the node draws and whose tweak is the epoch.
Random bits would not do: at the peak rate they collide, and two identical requests with one ID commit once. The IDs of nodes that differ modulo 256 now never collide.

**Limit.** A guess that names the right epoch, node and shard hits a given transaction once in 16 million, and [each one is charged](abort-records-stop-all-writes.md). A caller that is told an ID can still abort it. The supplied clients use 80 random bits.

**Cost.** Ten AES blocks per `Begin`, which the supplied clients call only when they lack a recent epoch.

**Test.** `TestIDsFromBeginDoNotFollowFromEarlierOnes` and `TestSequencesOfOneEpochAreUniqueAcrossNodes`.
