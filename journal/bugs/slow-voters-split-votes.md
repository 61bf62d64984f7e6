# Slow workers split their votes in term after term

**Found by** tracing the known issue `TestStarvedNodesResolveTransactionInTime` at shorter delays. It delays each batch of every worker, after a coordinator has crashed.

**Causes.** A round trip took longer than the 60 ms between two voters' campaigns, so both granted each other's pre-votes and then voted for themselves.
A candidate without a rival also gave up just before its votes arrived, because its timeout covered the voter's log write but not the two mailboxes.

**Fix.** A pre-candidate that grants a preferred rival's pre-vote ignores that rival's answers to its earlier requests, at most four. The timeout includes the duration of the own log write twice.
Neither changes which votes are granted.

The longest time in doubt, in the simulator:

| Delay per batch | 100 ms | 200 ms | 300 ms | 500 ms |
|---|---|---|---|---|
| Before, 24 seeds | 4.1 s | 17.8 s | Over 19 s | Over 19 s |
| With the tie-break, 24 seeds | 1.7 s | 5.0 s | 8.4 s | Over 19 s |
| With the longer timeout too, 32 seeds | 1.9 s | 3.4 s | 5.7 s | 17 s |
| With the write's duration three times | 1.9 s | 3.4 s | 5.7 s | Over 19 s |
| That without shedding | 1.9 s | 3.4 s | 5.7 s | 9 s |

**Option not taken.** The preferred voter could refuse its rival's pre-votes. With five voters, it may be unable to win while the rival needs its vote.

**Wrong guess.** That the gateway's query timeout dropped late votes. The slow runs that were traced all waited for a leader.

**What remains.** An election and a resolution take about 16 batches in sequence, so they miss P3 from about 300 ms per batch, and the known issue stays open.
At 500 ms, leaders also shed to followers whose last reported load was a second old, which added a needless election.

**A third cause** showed in the sweep of `TestRevertedDisks`, at seed 7310099. One voter granted a pre-vote just before a restarted one rejected it with a skipped term. The candidate counted that as a failed
election each time, and finally waited 3.5 s. Such a term now resets its backoff, as it did for a pre-candidate.

**Tests.** `TestSlowVotersElectLeaderWithinResolutionTime`, `TestVoterYieldsToPreferredRivalOnlyForEarlierRequests` and `TestCandidateThatMeetsSkippedTermCampaignsWithoutBackoff`.

## On real processes, the first fix was a regression

A `wipe-disk` drill on a starved machine then left transactions in doubt for 6.1 s. Its logs were gone, so the drills were repeated with debug logs.

**Cause.** The library attaches a pre-vote's answer, the own one too, to its next log write. A pre-candidate with a pending write therefore still granted its rival's later request,
which the tie-break assumes that it rejects. The votes split as before, and the longer timeout made each split cost more. Delaying batches in the simulator had not shown that, because its disks were fast.

**Fix.** A granted pre-vote promises nothing, so it skips the queue of writes. Votes and rejections still wait. In exchange, a voter whose log hangs can pass a pre-vote and waste one term.
The test is `TestPreVotesDoNotWaitForPendingEntries`.

The time from a crash until every group has a leader, in the simulator under load. Each cell has the median and the maximum of 24 seeds:

| Added to every node's log writes | Original | Tie-break and longer timeout | With immediate grants |
|---|---|---|---|
| Nothing | 0.37, 0.43 s | 0.37, 0.43 s | 0.37, 0.43 s |
| 200 ms | 0.98, 1.07 s | 0.98, 1.07 s | 0.97, 1.07 s |
| 400 ms | 3.0, 3.8 s | 3.5, 4.2 s | 1.5, 1.7 s |
| 1 s, for 2 s | 3.1, 4.1 s | 3.7, 5.3 s | 2.6, 2.9 s |

The drills ran at the same time on the same cores of a shared machine, with `--rate 200 --scale 0.004 --shards 6 --node-cores 1`. Each cell has the median and the maximum, in seconds:

| Drill | Figure | Original | Tie-break and longer timeout | With immediate grants |
|---|---|---|---|---|
| `kill-node`, 4 cores, 4 runs | In doubt | 0.18, 0.25 | 0.18, 0.22 | 0.14, 0.17 |
| | Longest stall | 0.12, 0.13 | 0.12, 0.18 | 0.11, 0.18 |
| `pause-node`, 4 cores, 4 runs | In doubt | 0.46, 0.61 | 0.47, 0.52 | 0.49, 0.52 |
| | Longest stall | 0.40, 0.48 | 0.40, 0.45 | 0.43, 0.44 |
| `kill-node`, 2 cores with 20 busy loops, 8 runs | In doubt | 2.0, 8.7 | 3.0, 13.4 | 1.5, 5.7 |
| | Longest stall | 1.1, 44 | 2.1, 36 | 0.6, 15 |
| `wipe-disk`, the same, 5 runs | In doubt | 4.2, 6.8 | 4.7, 25.6 | 2.6, 16.1 |
| Both starved drills | Split votes after the first kill | 10 | 9 | 0 |
| | Runs of 13 that missed P3 | 4 | 4 | 2 |
| `pause-node`, 1 core with 10 or 20 busy loops, 6 runs | In doubt | 4.5, 5.4 | 2.7, 6.0 | Not run |

The starved runs are noisy: six other starved pairs of `kill-node` had medians of 3.9 s for both earlier versions. A sixth `wipe-disk` run finished within 120 s for no version.
In most runs that missed P3, the median commit of the whole drill took over 2 s, which is the known issue.

**What remains.** In the three longest runs of `kill-node` that were traced, the first election was over within 0.9 s. Then one write of over 500 ms gave a survivor the verdict of a slow disk, and it handed all its leaderships to the other,
which in two runs handed them back. With one node of three dead, that gains nothing, because commits and votes need both disks. A leader now [keeps such a group](stall-moves-all-leaderships.md).

## A later attempt at the known issue

The longest time in doubt of 16 seeds in the simulator, and how many seeds missed P3:

| Delay per batch | 200 ms | 300 ms | 400 ms | 500 ms |
|---|---|---|---|---|
| Before | 3.4 s, 0 | 5.7 s, 6 | 7.2 s, 12 | 19 s, 14 |
| A leader whose heartbeats are late waits four such delays before it sheds | 3.4 s, 0 | 5.7 s, 6 | 7.2 s, 8 | 9 s, 8 |
| No shedding, and the preferred voter skips the pre-vote once its leader is dead | 2.6 s, 0 | 4.8 s, 0 | 5.6 s, 7 | 7 s, 8 |

The wait was kept, and gives the same times as no shedding at all. Its test is `TestStarvedSiteShedsNoLeadership`.

Skipping the pre-vote was not kept. It saves up to four batches and still misses the limit, and a voter that alone has lost its leader would depose a healthy one.
The remaining 14 batches are the vote with its log writes, the new leader's first entry, the query and the decision. Each needs the result of the one before, so no timeout or retransmission shortens them.
A fixed deadline cannot hold under an unbounded delay per batch, and the known issue stays open.
