# A multi-key Get with a small value before large ones loaded up to 256 MiB at once

**Found by** an independent tester (a model), on security and limits.

**Symptom.** Eight such Gets took a node with a budget of 512 MiB to 1,580 MiB.

**Cause.** The read-ahead followed the mean size of the values so far, and the byte limit applied to each value, not to their sum.

**Fix.** The values after the first of a load share twice the rest of the byte limit, and at least 1 MiB. A larger one is skipped, and its size then sets the next read-ahead. The peak stays at the 450 MiB that it had before the Gets.

**Cost.** A skipped value is read from the disk twice.

**Tests.** The scenario `get-many-exceeds-memory`.
