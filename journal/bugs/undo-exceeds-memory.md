# `undo` ran out of memory on large rows

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** 750 rows of 1 MiB took over 768 MiB with `--memory 32MiB`.

**Cause.** A batch counted only keys and old values, but read the current value of up to 1,000 rows on each of 16 shards.

**Fix.** A batch also counts the largest value that the log has for each row. The scenario now takes 222 MiB.

**Cost.** A value that has grown since the log's end is not counted.

**Tests.** Scenario `undo-exceeds-memory`.
