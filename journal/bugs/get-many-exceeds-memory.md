# A multi-key Get with a small value before large ones loaded up to 256 MiB at once

**Found by** an independent tester (a model), on security and limits.

**Symptom.** Eight such Gets took a node with a budget of 512 MiB to 1,580 MiB.

**Cause.** The read-ahead followed the mean size of the values so far, and the byte limit applied to each value, not to their sum.

**Fix.** The values after the first of a load share twice the rest of the byte limit, and at least 1 MiB. A larger one is skipped, and its size then sets the next read-ahead.

**Cost.** A skipped value is read from the disk twice.

**Tests.** The scenario `get-many-exceeds-memory`.

## The remainder above 110%

The scenario allowed 150% of the budget. On a loaded machine, 5 of 7 runs peaked at 615 to 907 MiB.

**Cause.** After one small value, each Get read and skipped up to 64 large ones. The collector counted much of that burst as live, and multiplied it by a GC percentage that is adjusted only every 100 ms.

**Fix.** Package `heap` also sets the runtime's memory limit, to the budget or above its own target, so live data beyond the budget does not cause continuous collection. A read loads ahead at most 8 keys per value that it has seen. All memory scenarios now allow 110%.

**Cost.** More collections during a burst. A Get whose first 1 to 7 values are in memory can need one more round of disk reads.
