# Client: batching and cost per request

**Problem.** A gRPC message costs about ten times as much CPU as a request inside one. `SendMsg` only queues, so a
sender that takes whatever has accumulated while it was sending accumulates almost nothing.

All figures come from `go test ./client -bench 'Commit/.*=64' -cpu 8` with `GOGC=off GOMEMLIMIT=1GiB`: 512 callers and a
server that does no work in one process, three alternating runs on a busy 32-core machine. CPU includes that server.

## When to send

| Option | Requests per message | CPU per request |
|---|---|---|
| Send whatever is queued | 2.4, 2.5, 2.4 | 25.0, 25.4, 25.4 µs |
| Hold until the batch has 1/8 of the pending calls, at most 1 ms (chosen) | 21.7, 19.9, 19.6 | 15.5, 15.3, 17.0 µs |

A fixed delay was not built: it would add its full length at light load. With the chosen rule, fewer than 16 pending
calls are never delayed, and by Little's law the delay is about an eighth of the current latency. Requests that carry an
advisory lock are exempt, because the waiters of a lock count as pending and would delay its holder.

Callers encode their request into the connection's buffer. Nothing then refers to a caller's memory after a cancelled
call has returned, and the sender has no work per request.

## Waiting for the response

`select` on the call and on `ctx.Done()` was 15% of the profile, half of it waiting for channel locks: all callers
share one context. From 32 pending calls on, callers now block on their own channel only, and the 50 ms tick of the failure
detector polls the contexts. A deadline less than 500 ms away still uses `select`.

| | Wall time per request | CPU per request |
|---|---|---|
| `select` | 1.97, 2.17, 2.42 µs | 13.0, 14.6, 15.4 µs |
| Polled contexts | 1.85, 1.91, 1.81 µs | 13.3, 13.7, 13.0 µs |

**Wrong guess.** A goroutine per transaction was expected to cost a few microseconds. With thousands of them its cache
misses dominate, which is why `Submit` exists.

## Import

One goroutine parsed about 200,000 lines a second, while `restore` showed that the same loader commits 740,000 rows a
second. Lines are now parsed by 8 goroutines per 8 MiB chunk and consumed in order. `import --dry-run` of 200,000 lines
went from 0.98, 1.10 and 1.11 s to 0.37, 0.47 and 0.47 s.

## One path for Update and Submit

At 75,000 commits/s a generator needed 4.3 and 3.8 cores through `Update` (`freight-blocking`), and 2.2 and 1.9 through `Submit`.
The two had separate code, and only `Submit` reused memory. Both now run the same steps on one recycled state.

The largest remaining cost was not the goroutine but its stack, which grew twice, deep inside the encoder: over half of the difference.
Growing it once at the entry halved that. Keeping that frame on the stack while waiting removed most of the rest, because the runtime
starts goroutines with the average stack use.

Cores of two generators at 75,000 commits/s each, in two alternating, unverified runs. The later build has the day's other changes too.

| | `Submit` | `Update` and `Commit` | Ratio of the means |
|---|---|---|---|
| Before | 2.05, 1.81, 1.86, 1.83 | 4.02, 3.70, 3.75, 3.15 | 1.94 |
| After | 2.52, 2.17, 2.41, 1.86 | 3.38, 2.80, 3.04, 2.27 | 1.28 |

That misses the goal of 1.2, and `Submit` became 19% dearer. Term probes and prepares from the client explain about 7%. A profile points to
cache misses for much of the rest: the recycled state is cold by the time of each response, where the old code built its requests in shared memory.
