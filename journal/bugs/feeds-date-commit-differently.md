# Two feeds dated a commit microseconds apart

**Found by** an independent tester (a model), on the clients.

**Symptom.** In 4 of 12 runs under node faults, a few commits had different times in two feeds, by up to 33 µs and once by 1.3 ms. Windows that meet between a commit's two times repeat or skip it.

**Cause.** A feed dates a commit by the earliest close record at or above it among those that it has fetched. That depended on the feed in two ways.

1. A shard's records did not always ascend in time. A leader combines the loop's cached monotonic time with a fresh reading of the wall clock, so a record that it backdates after a stall could precede the one before it. So could a new leader's first record. A replay fetches further ahead than a live feed, and found the earlier time.
2. A feed that started at its site's limit got no record from a shard whose history ended there. The other shards' next records then dated the start, and no commit is dated before the start. The missing shard's next record could be earlier.

**Fix.** A leader raises a record's time to that of the shard's previous record, if it is less than 0.1 s below it.
A replica without a record above an empty interval reports the time of the interval itself, and a replay of the log first reaches it.

The second cause came from a temporary comparison of all consumers' times in the simulator: 1 of 200 seeds of `TestChangeFeeds` failed before the fix, and none after it.
The first showed on processes, with 12 writers and the primary paused for 0.1 s at a time for 32 s, in a comparison of a live feed with replays on both sites:

| Build | Runs with differences | Commits that differed in those |
|---|---|---|
| Before | 1 of 1 | 17 of 12,976 |
| With only the second cause fixed | 2 of 4 | 32 of 14,631, and 2 of 15,901 |
| With both fixed | 0 of 8 | |

The tester's load with repeated switchovers then had no difference among 27,788 commits in five feeds, in one run.

**Failed attempt.** Consumers that resumed after every batch, alternating between the sites, did not show the second cause on processes in four runs.

**Rejected on paper.** Raising a record by any amount would keep the time of a clock that was an hour ahead for an hour after its correction.

**Second fix.** A clock that the others do not correct, and that stepped back by 0.1 s or more, still made feeds differ. A replay had fetched the records after the step, and dated the commits before it earlier than a live feed had.
After a step of up to a minute, the records' times now advance at half rate until the clock has caught up. Holding them constant would give many commits one time. A larger step is a stated limit.

**Cost.** After a small step back, commits are dated late for twice the step. No format changes. Leaders and replicas of earlier releases keep both faults.

**Tests.** `shard`: `TestCloseTimesAscendUnlessClockIsCorrected` and `TestFeedThatStartsAtEndOfHistoryGetsItsTime`. `changehistory`: `TestEmptyIntervalIsAnsweredOnlyOnceReplayHasReachedIt`. Each has a mutant.
`feed`: `TestFeedsAgreeOnCommitTimesAroundClockStep`.
