# Finding hot keys

## Problem

64 workers queued for over a second on one row. `status` said "No problems", and the key was in no metric, log or status. No shard had a rate or a size,
and the quickest way to size a prefix was a dry run of its deletion.

## Options

| Question | Option | Result |
|---|---|---|
| When to sample | Always, into a sliding window | Not built. It answers at once, but every request pays for a view that is needed a few times a year. |
| | While `top` runs | Chosen. A request otherwise costs one atomic load, and the command takes 3 s. |
| Where | In the shard leaders | Rejected. They know a caller only by a hash, and their loops are the bottleneck when a key is hot. |
| | Around the sink of a request | Chosen. It sees the keys, the caller, the response and the duration, on the connection's goroutine. A sampled read leaves the bypass. |
| What to keep | A fixed rate | Rejected. At 1 in 1,000, a row with 20 commits a second does not show up. |
| | A sketch of frequent keys | Rejected. Conflicts, bytes and lock waits would each need their own. |
| | All requests, and half of them whenever 4 MiB are full | Chosen. It is exact under light load, and bounded under any. |

A shard's rate is a count in its leader, which travels in the existing report to the control group. A prefix's size comes from the sizes of the runs in the partitions
that it covers, and from the indexes of the two partitions at its ends. The tables lack the last minute, so `usage` also counts up to 100,000 rows.

## Cost

`BenchmarkDraw`, three runs on a busy machine: 7 to 9 ns per request without a session. A session of 250,000 requests with one key took 70 to 102 ms in all, its summary included.
That is 0.3 to 0.4 µs per request, or under 0.5% of the 90 µs of a commit, and it grows only with the logarithm of the requests.

A request that locks several keys counts its whole duration for each, so the companions of a hot key show a wait too.
