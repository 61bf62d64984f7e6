# A change feed without a second copy

## The problem

Nothing told another system what had changed, and undo needs the recent past to exist before anybody asks for it. So the history has to be on by default, while the
primaries' CPU (130 µs per commit) and the disks (3,500 B per commit) were already above their targets.

## Where the history lives

Only the last design was built. The others are computed from the 361 B that one compressed copy of a `freight` commit takes.

| Design | While nobody watches | Survives a node failure | Catch |
|---|---|---|---|
| Each checkpoint also writes its commits as change batches | +1,440 B (41%), and four more compressions | Yes | |
| Only leaders do that, in both sites | +720 B (21%) | Only through the other site | Every leader change scatters the history. |
| Only the standby keeps its batches | +360 B (10%) | No | No history without a standby, or right after a failover. |
| **Replay the retained log** | An index of about 3 KB per checkpoint | Yes: four replicas have it | A byte of budget holds a quarter as much history, and close records use it up while idle. |

The replay applies entries to the real state machine without a base, so no record is interpreted twice in the code. Three things cannot be derived from the middle of a log, and the
checkpoint's log index records them:

- **Prepares before the start.** A seek point gets its timestamp only once those are decided.
- **Overridden votes.** "The first record wins" needs the outcomes of the previous 30 s. The losers are rare, so they are listed.
- **Forks.** A later record can remove commits, so a replay must know where to stop. A rollback or a refill discards the index instead, and the other site serves that interval.

Without a consumer, the index had no sample in 124 CPU seconds of profiles. An idle local node with 64 replicas writes 160 KB/s, so 1 GiB lasts two hours, and about 35 s at the peak.
The default retention therefore became 5% of the disk, up to 64 GiB. Segments are recycled that much later, which was not measured again.
128 seek points made the state too large for the state file, and cost a second file per checkpoint; 64 fit.

## Tokens

Timestamps and timeline IDs repeat after a restore, so a token has the sum of the incarnation IDs of all shards at its timestamp. No reply or response spans an incarnation change, so the
sum is constant within a response, and a token for any transaction costs nothing to derive. Feeds pull, so a replica keeps nothing for a slow consumer but a cursor that it can drop.

## Bugs that tests found

| Found by | Bug | Fix |
|---|---|---|
| Simulator | A reply with many wall times and no commit filled a shard's buffer for good. | The awaited shard may always fetch. |
| Simulator | Cursors of ended feeds used up the memory for replays. | A feed frees them, and idle ones are evicted. |
| Review, and the continuous backup's test | A standby waited for ever for the abandoned timeline of a token. | It reports a stall, and the client asks the primary. |
| Review | After an outage, a standby gave all commits of a batch the time of its end. | A batch spans at most 100 ms of commits. |
| Separate machines | `status` showed 6 s of history, because the first seek points have no wall time. | Skip them. |

## Two seeds with sibling timelines

Both come from a sweep of `TestChangeFeeds` on new seeds. Neither delivered a wrong transaction.

**Seed 95000162 on 2f8c9be: no progress for 40 s.** The consumer had a token of an abandoned timeline. A primary refuses that after 2 s, and a standby reports a stall after 2 s.
The simulated consumer ignored stalls, and drew timeouts of 1 s at the primary and mostly 10 s at the standby. In the final check it now leaves a silent stream only at a stall,
as the Go client does, and this seed gets its refusal 2.0 s after it reaches the primary. The limit and the faults are unchanged.

**Seed 95100456 on 23f009b still fails:** "the token was refused, although it is above no fork". Three forced promotions left two primaries with lifted lag limits, which could not hear each other:
east on the timelines T0, B, and west on T0, A, C. East answered `HISTORY_DIVERGED` to a token of C, and the operator later kept C. So a consumer gets a final error for a token that the surviving site accepts.

- `Feed.resolveStart` takes a rising limit as evidence that a primary is current. While the lag limit is lifted, that is the site's own watermark, which rises without the other site.
  From the code, a superseded primary with a lifted limit would refuse a descendant's token too; no seed has shown that.
- The check accepts the same refusal for a token of A, because it permits one from any other lineage that is at least as long. B's is shorter than C's.
- Refusing only after contact with the other site would leave a token of an abandoned timeline waiting for as long as that site is gone. Permitting every timeline that is no ancestor would relax the check. Neither was done.

## Speed

150,000 commits/s on 6 + 2 machines, 30 s after 8 s of warm-up. One run per step, all verified.

| Step | Feed's delay, p50 and p99 | Commits' p99 |
|---|---|---|
| First version, one consumer | 39 s, 56 s | 70 ms, against 56 without |
| Two replies of read-ahead per shard | 27 s, 39 s | 200 ms; no run without on that binary and set-up |
| Snappy on the client's stream | 358 ms, 623 ms | 72 ms, against 49 without |
| The same, four consumers | 257 ms, 389 ms | 54 ms |
| Again, on other machines | 285 ms, 688 ms | 70 ms, against 72 without |
| Two consumers there | 276 ms, 522 ms | 66 ms |
| A third time with four | 259 ms, 528 ms | 109 ms, against 82 without |
| One consumer there | 272 ms, 399 ms | 62 ms |

Once the consumers keep up, the delay's p99 is that of the standby's lag plus 130 to 190 ms: 60 for the confirmation's way back, up to 40 for the poll, and the fetch. The lag's
p99 was 245 to 561 ms with consumers, and 399 and 467 ms without. The feed's functions have 3.4 to 3.9% of the nodes' CPU samples, without their share of the sockets.

**A wrong guess cost a series of runs.** I blamed the read-ahead, and the commit that doubles it says so. But the feed's buffers were full in both runs, which the metrics had shown from the start.
The peak is 97 MB/s of transactions, and `ss` showed a path of 550 Mbit/s between two machines. Compressed, the stream takes 45 MB/s and still keeps that path 88% busy. The load generator's
commits share the path, which probably explains their p99. The read-ahead's own gain is unknown.

For the same reason, encoding `watch`'s lines in parallel gained nothing measurable: 109,000 transactions/s before and 99,000 after, both uncompressed. Its CPU time is 10 to 11 µs per transaction.
From the log, under the full load, it printed 91,000 and 81,000 a second, for about 6 µs per transaction on the replicas.
A consumer on the far side of the 120 ms link fell 68 s behind without compression.

With compression, `watch` kept up with the peak, in two runs of 15 s at 8.9 and 8.5 µs per transaction, of which the pipe's reader is a part. It now builds its lines without reflection, and receives while it prints:
6.9 and 7.3 µs, at the same 149,000 a second. `BenchmarkWriteBatch` on one core went from 4.6 to 1.2 µs for text, 3.0 to 1.5 for binary values, and 4.2 to 2.8 for text that the library must escape.
Its highest rate, and its rate from the log, were not measured again. [Later work on the delay](standby-lag.md) has its own entry.

## A token from an abandoned branch

Seed 220654 of `TestChangeFeedsAcrossFailovers` on 6fc44e80 reported "the token was refused, although it is above no fork". No transaction was lost or delivered wrongly.

1. East drained T0 for a switchover, and west began A at 124. A crash then gave east's shard 0 a new leader, whose incarnation began at 192.
2. East was promoted by force to B at 16777281. With its lag limit lifted, it issued a token for that timestamp, which belongs to T0.
3. B was abandoned. West moved the token back to 124, where its sum of incarnations differs in shard 0 alone, and refused it.

| Option | Decision |
|---|---|
| Skip the proof above a lossless fork | Rejected: it would accept a token from before a rollback of the disks. |
| No new incarnation on a drained primary | Not tried: it changes the detection of lost history, and each later token of B is refused anyway. |
| The check accepts this refusal | Chosen. The token must be above the refusing node's fork of its timeline, and from a node on another branch of that timeline. |

The error's text names a restore or a recovery as the cause, which is misleading here.
