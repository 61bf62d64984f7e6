# Concurrent scans of a pinned snapshot took a node to six times its memory budget

**Found by** an independent tester (a model), on storage.

**Symptom.** 2,000 readers that each scanned one small row before a row of 4 MiB took a node with a budget of 512 MiB to 3 GiB. Ordinary scans reached 1,114 MiB.

**Cause.** Pinned reads bypassed the queue of scans, and ran up to 1,024 jobs per replica. A scan that ended at its row limit also did not notice that it had read a large row for the next key, so ordinary scans kept 8 jobs.

**Fix.** Pinned reads have queues like those of other scans, and both kinds count the row at which they stop. The same load now peaks at 501 MiB.

**Cost.** A worker runs 8 pinned reads at a time, and one for replicas whose last read met a row above 128 KiB. Beyond 2,048 waiting reads per job, they are throttled.

**Tests.** `shard`: `TestScansThatStopAtLargeRowRunOneAtATime`.
