# One commit with a large `RequireValue` loaded the values of all its other conditions

**Found by** an independent tester (a model), on storage.

**Symptom.** One request of 4 MiB took a node with a budget of 512 MiB to 1,671 MiB.

**Cause.** A load had one limit on the length of values: the highest of any condition, and of any other request in the same batch.

**Fix.** Each key has its own limit. The small values that a commit loads only to cache them are limited to about 6 MiB in total. The same request now peaks at 443 MiB.

**Cost.** A load with different limits allocates a small map.

**Tests.** `shard`: `TestLargeConditionLoadsNoValueOfOtherConditions`.
