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
At 500 ms, leaders also shed to followers whose last reported load is a second old, which adds a needless election.

**A third cause** showed in the sweep of `TestRevertedDisks`, at seed 7310099. One voter granted a pre-vote just before a restarted one rejected it with a skipped term. The candidate counted that as a failed
election each time, and finally waited 3.5 s. Such a term now resets its backoff, as it did for a pre-candidate.

**Tests.** `TestSlowVotersElectLeaderWithinResolutionTime`, `TestVoterYieldsToPreferredRivalOnlyForEarlierRequests` and `TestCandidateThatMeetsSkippedTermCampaignsWithoutBackoff`.

## A regression on slow disks

Granted pre-votes waited for pending log writes, which defeated the tie-break, and the longer campaign timeout made each split cost more. They promise nothing, so they are now sent at once.
The table has the simulated time to an election after a kill, as the median and maximum of 24 seeds.

| Time per write | Before the tie-break | With it | With immediate grants |
|---|---|---|---|
| 200 ms | 0.98, 1.07 s | 0.98, 1.07 s | 0.97, 1.07 s |
| 400 ms | 3.0, 3.8 s | 3.5, 4.2 s | 1.5, 1.7 s |
| 1 s, for 2 s | 3.1, 4.1 s | 3.7, 5.3 s | 2.6, 2.9 s |
