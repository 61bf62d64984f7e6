# Idle streams kept their metadata outside any budget

**Found by** an independent tester (a model), on access control.

**How it showed.** 14,000 idle streams with 30 KB of headers took a node with a budget of 512 MiB to 815 MiB.

**Cause.** The limit on calls assumes 8 KiB for each. A `Batch` stream takes about three times that, and metadata was counted only for health calls.

**Fix.** Streams and metadata take units of a second quota. Taking them from the limit on calls failed: the caller's small calls were then refused too.

**Cost.** With up to 1 GiB, a caller can open about 3,300 `Batch` streams on a node, and no longer 13,400.

**Test.** The scenario `stream-metadata-exceeds-memory`.
