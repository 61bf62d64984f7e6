# Commits that survive a failover

## Problem

A locked counter and an idempotency key issued invoice numbers. The link was cut for 3 s, the primary was killed, and the failover was automatic.
Of 1,034 acknowledged invoices, 75 were lost and their numbers issued again. With `WaitForStandby` after each commit none was lost, but
none could be confirmed until the old site had rejoined.

## Invariants

- **D1.** A response that reveals a durable commit at T is sent only once the standby has confirmed T, or the sequencer has waived the wait in an epoch at or above that of T.
- **D2.** A lifted lag limit returns only once the confirmed cut is above every waived epoch. Until then no loss window is bounded, so no automatic failover is armed.

Together: no promotion loses a commit that was reported as `standby`, and only one with an open-ended window loses a commit that was reported as `primary`.

## Options

| Question | Option | Result |
|---|---|---|
| Who waits | The shard, before it answers a vote | Rejected. A prepare holds its locks and the watermark, so the cut could never pass it. |
| | The client | Rejected. It leaves out old clients and HTTP, and repeats the logic in three languages. |
| | The gateway, after the decision | Chosen. One hook where a call finishes covers commits, failed conditions, `Resolve` and reads. |
| Who knows the policy | Each gateway caches the catalog | Rejected. A gateway that has missed `policy set` acknowledges early. A version in each vote repairs that, but costs every prefix bytes and a fetch protocol. |
| | The vote names the durable prefixes | Chosen. A leader that has the request names none in a yes vote unless it touches one. One that votes no or answers a query names all, and the gateway compares them with the request. |
| When a lifted limit skips the wait | By the gateway's site state | Rejected. A paused gateway skips it after the limit has returned, and only a timer would bound that. |
| | By the epoch | Chosen. It needs no clock: the sequencer stops waiving, and its next epoch is the barrier. It costs a commit at most one more fetch. |
| An idempotent repeat that only reads | The client waits | Rejected alone, because an old client would not. |
| | Every read of an unconfirmed row waits | Rejected alone. A counter's next owner would wait under its lock, which allows one number per round trip between the sites. |
| | Reads wait unless they say that their caller will | Chosen. The clients' `Update` defers the wait, and ends a transaction without writes with an empty commit. An old client is slow on a hot row, and right. |

## Interactions

| Event | What happens | Test |
|---|---|---|
| A coordinator's death | The outcome is unknown. The client resolves it elsewhere, and that call waits. | `TestResolveWaitsForStandby`, the simulator |
| `Resolve`, and a repeatable commit | They wait if the request asks, or if it touches a prefix that a vote names. Otherwise they pay nothing. | `TestResolveWaitsForStandby`, `TestRepeatableCommitReportsDurabilityOfResolution` |
| Votes that the Go client counts | The gateway of a durable shard reports no vote early, so the client waits for its outcome. | `TestDurableCommitReportsNoVotes` |
| A failed condition | It is a read, and waits for the timestamp of its no vote. | `TestFailedConditionWaitsForStandby` |
| Direct and relayed reads | An unconfirmed result takes the gateway's ordinary path. | `TestBypassLeavesUnconfirmedReadToGateway`, `TestLeaderRelaysNoUnconfirmedRow` |
| A new shard leader | It reads the catalog before it answers. | `TestNewLeaderReadsCatalogBeforeItAnswers` |
| A switchover | Waiting calls end with an unknown outcome, and are resolved on the new primary. Policies move with the rows. | `TestInvoiceNumbersSurviveFailovers`, the simulator |
| An automatic failover | It loses no acknowledged commit. The new primary's limit is lifted, so its commits report `primary`. | `TestInvoiceNumbersSurviveFailovers`, the simulator |
| A forced failover | Under the limit, the same. Under a lifted one the window is open-ended, also after a drained fence. | `TestFenceBoundsNoLossUnderLiftedLimit`, the simulator |
| The limit's return | Durable commits wait again first. If the standby falls behind meanwhile, they stop waiting. | `TestLimitReturnsAfterBarrier`, `TestWaiverCoversOnlyItsEpochs` |
| A silent standby under the limit | The call times out with an unknown outcome. `standby suspend` releases the waiting calls. | `TestDurableCommitTimesOutAsUnknown`, `TestDurabilityOnProcesses` |
| One site | Nothing waits, and the result is `primary`. `standby attach` starts with a lifted limit, so the barrier covers these commits. | `TestSingleSiteReportsPrimaryDurability` |
| `reconcile apply` | Its commits are ordinary ones, and wait. A lost durable commit was never acknowledged unless it reported `primary`. | `TestInternalCallsWaitOnlyForCommits` |
| Backup and `restore` | The backup has the policies, and the restore declares them last. | `TestBackupCarriesPolicies` |
| `undo`, `import`, `delete --prefix` | Their commits wait like any other. Policies are no rows, so `undo` leaves them. | `TestBackupCarriesPolicies` |
| A wrong clock | No rule reads a clock. | The simulator skews them |
| A rolling upgrade | Below version 6, a policy and a durable commit are refused. A node of an earlier release ignores the field, so the clients check the response. | `TestDurabilityNeedsVersion6`, `TestCommitFailsIfNodeIgnoresDurability` |
| Expiry, indexes, history | Their rows are in the same commit, or in ordinary later ones. A task's reads do not wait, and its commits do. | `TestInternalCallsWaitOnlyForCommits` |
| Feeds and snapshots | They already wait for the standby, unless their caller opts out. | Unchanged |

## Results

| Check | Result |
|---|---|
| `TestInvoiceNumbersSurviveFailovers`: 16 workers, one node per site, two automatic failovers after 1.5 s of a cut link, and a switchover | Over 730 numbers, without a gap or a repeat |
| The same run, with a standby 120 ms away, on a machine with a load of 300 | 100 numbers in 1.8 to 2.5 s. A wait under the counter's lock would take at least 12 s. |
| The same test without the policy | It fails: an acknowledged invoice is missing. |
| The command line of the previous release, with a standby 120 ms away | A `put` takes 0.22 s under the policy and 0.05 s elsewhere. With the link cut, it reports an unknown outcome, and a `get` of that row is refused. |
| The simulator, 56 seeds | 3,632 `standby` and 2,883 `primary` acknowledgments, and 10,744 reads of durable rows. 60 revealed commits were lost, all unconfirmed and within open-ended windows. |
