# Review of the impossibility proofs and of the changed fault tests

A model that wrote none of the proofs or code tried to refute each proof, and compared the changed tests with those of cf0baf1d.
The verdicts on proofs come from reading. No protocol that is sketched here was built or model-checked.

## Proofs

| Claim | Verdict |
|---|---|
| [Two sites cannot both survive the other's silence](arbiter.md) | Holds. |
| [A revert that no answering observer knows can lose a commit](observers.md) | Holds. |
| [After an unnoticed revert of the standby, no export is always whole](confirmed-cut.md) | Holds. |
| [A resumed primary can give a stale answer](missing-proofs.md) | Holds until its first message from outside. The product leaves more open. |
| A witness's restart while a site is down must stop the primary | Too broad. It is partly a price of this design, in availability only. |
| A resume is undetectable after `standby discard-archive` | Refuted, and [fixed](digest-window.md). |
| [A kept deletion must get an entry](bugs/live-commit-exported-as-row.md) after that command | Refuted, and fixed since. |

**No arbiter.** Leases let one site act alone, and never both: each would act in the run in which the other is dead, and so also behind a cut link.
The product gives that right to one site. A standby loses it by a restart, because the override may truthfully have been used meanwhile.

**Unnoticed revert.** Leases, faster reports and more observers do not help, because the two replicas can be cut off from all of them for one commit. The proof shows that some window remains, and not that today's is the smallest:

- A third replica that returns intact with the commit in its unapplied log [loses it without an entry](bugs/unapplied-tail-not-exported.md). In the proof that replica is dead for good.
- Observers sync once a second, and one of several machines casts the external vote. Both are choices.
- A majority that is reverted to before deployment version 4 does not wait, for the sake of rolling upgrades.

**Reverted standby.** The counting argument is sound for any bounded storage. It does not determine the bound, which `log_retention` sets.

**Memory resume.** The proof covers a whole site, and answers that precede any message from outside. Two cases lie beyond it:

- An observer notices a resume only while the node's log position is below the remembered one. A site that was isolated for longer then gets new leases from the witness, if no promotion has happened.
  It serves without the lost commits until it meets the standby. A witness that required each request to name a recent grant would end that.
- A single resumed node votes until an observer's reply arrives. Asking the observers before each vote would end that, at a round trip per election.

The guarantees now describe both, and forbid every resume.

**Witness restart.** The two runs are indistinguishable only if a promotion fits between the old process's last grant and the new one's first reply.
Suppose that a promotion needed a second confirmation from the same process after the lease wait. A restart within that wait would then prove that none has completed, provided that the old process has ended.
The proof also assumes that a suspended standby stays promotable through the witness. Otherwise a suspended primary could enroll a witness alone, and such a promotion would need the override.
It says nothing of a standby whose primary is down. Under the rule that any two arbiters decide, it holds for longer outages of the witness.

**Resume without an archive.** The standby's position is the end of a shipped batch, and the send window bounds the unacknowledged ones. A primary that replicated their digests before shipping could compare any position in bounded space.

**Kept deletion.** No standby is reverted here, so the counting argument does not apply. Both histories can share only commits that were on the restored disk above its confirmed cut.
That set does not grow, so the command could spare it.

## Guarantees

Compared with cf0baf1d, P3 is weaker: without the other site and the witness, one dead node can block a restart. The proof on reverts shows that conflict.
The page lacked that limit, the witness's restart, the deployment version, the wrong reads after a revert, the commits that a resume loses, and three limits of P8.

## Tests

| Change | Finding | Now |
|---|---|---|
| Any override suspended the checks of stale reads and of the second vote. The check of a window's end had a like exception. | Looser than the promise | Only a false override after which its site decides alone does. `TestTrueOverrideKeepsEveryPromise` sweeps true ones. |
| A fork with `keeps_all_commits` was exempt from two checks. | It trusted the product's own flag. | The history must have no commit above that fork. |
| Scripts answered every refused promotion with the override. | A needless refusal passed. | That needs a lifted limit or a restarted arbiter. Three tests request the override themselves. |
| `failover-then-disk` passed the override. | Not needed | Removed |
| `TestShardThatMovedInALostHistoryKeepsBothMajorities` was deleted. | Its path exists, and a mutant names it. | Restored up to the fence, after which only `site detach` continues. |
| `TestRefilledShardReportsWallTimesWithoutChangeBatch` waited 10 minutes in place of 7. | The refill ends by 440 s, and by 390 s in cf0baf1d at version 3. One more idle checkpoint interval of 60 s is the likely cause. | 8 minutes |
| `TestStalledDiffFreesLogAndSlowDiffJoinsIt` drops 7 of 8 responses. | Equal: seven probes of 1 s replace waits of 1, 2 and 4 s. | Unchanged |
| `TestFollowerDropsTheUnloggedCommitsThatItsLeaderLacks` waits one more mark. | That only affects its setup. | Unchanged |
| `TestResolutionDuringMinorityFault` overrides a start in a single site of three nodes. | It follows the weaker P3. | Unchanged |
| After a failed fetch of `node recover`, `isUndecidablePrepare` lets a live transaction have an entry with an unknown outcome. | Looser. cf0baf1d listed that effect as a bug, and no proof covers it. | [Removed](undecided-prepares.md) |
| A refused recovery of a single site ends its run. | The history before it is no longer replayed. | Open |

The other changes follow a deleted path with a test of its refusal, add the override where the manual requires it, or are stricter.
Three deleted scenarios, `dismissed-undecided-entry-returns`, `restored-entries-never-joined` and `restored-shard-reverses-entries`, needed a fork below the confirmed cut. They have no replacement on processes.

## Second review of changed tests

Another model compared the checks with their earlier versions and with the guarantees. It ran the two seeds below, and judged the rest by reading.

| Change | Finding | Now |
|---|---|---|
| `hasRollbackRemovedParts` excuses a partial transaction. | It is the failure model's unnoticed revert, and uses the fault's logs as evidence. It missed a case: see seed 120179. | Extended by that case |
| `isAbandoned` in `checkCommittedEntry` | Sound. It affects only the first sync of a returned backup, and entries without an intact holder. | Unchanged |
| `hasLostDisk` in `reinitializeSite`, the wait in `splitFirstShard`, the placements in `startEarlyCommit` | Setup only. Each makes the fixture match its description. | Unchanged |
| `divergence_leader` expects one more message. `isUndecidablePrepare` and the excuse in the two-majorities test are gone. | Stricter | Unchanged |
| Two tests of cut links drop forwarded messages. | Equal: forwarding would otherwise hide their fault. | Unchanged |
| `released-client-leaks-snapshots` uses the client of cf0baf1d, and `cutstall_test.go` is deleted. | Stricter for that client. Looser for that of 148423d, whose workaround was deleted, so its timed-out snapshots stay pinned until their TTL ends. No promise covers that. | Open |
| `mayPromotionNeedOverride` | Stricter than its predecessor, but any earlier restart of an arbiter excuses a refusal, even after the sites have met again. That can hide only an outage. | Open |
| `feedexpiry.go` | The excuse needs the simulator's own record that all primary nodes were down. Expiry after lost history is unchecked, and P11 permits that error. | Unchanged |
| The wait in the `busy-node` drill, the polling in `TestCommitIsAtomicAcrossCrash`, the setups of `detach-damaged-table` and restore-primary | Setup only. The conditions are the same. | Unchanged |
| The two `-lifted` scenarios pass a false override. | Equal. Nothing else still gives two serving primaries. | Unchanged |
| `-detach-seeds` | Equal: the default stays 24. | Unchanged |
| Mutant A1 has a unit test. | It covers both outcomes of the rule, but no restart during a recovery. | Unchanged |
| The zero refusals of `lose-witness` moved to `TestTimeLimits`. | The same limit, on idle cores only | Unchanged |
| `lostShardRefusal` | A standby with fewer than three replicas can also lose its control group's majority, or have only an outage log of a shard. | It accepts both refusals. Three replicas still excuse none. |

**`TestChangeFeedsAfterLostHistory`, seed 231875 at 2587ef16** is outside the promises: the standby was promoted under a false override while the primary ran suspended.
The check missed that, because a node returned from the lost history and published a state with a higher version and an enforced limit.
`isLeasePromised` now ignores a state that lacks the answering node's continuation. After a false override it also excuses a site with an enrolled witness, which keeps granting leases.

**`TestLostHistory`, seed 120179 at c57cea32** is the unnoticed revert. The first guess, that only one rolled-back log lacked the part, was wrong.
Both had the prepare and lacked its commit record. The intact participant garbage-collected the outcome after its retention, and answered `FORGOTTEN`.
The rolled-back shard aborted, and its part was exported. The check now excuses a log with the prepare only after that answer, and only if it follows `OutcomeRetention`.

**Range deletes** can run in any sweep, through `Options.hasRangeDeletes`. No replay covers a history that was given up, so its entries must only have the request's puts, and deletions within its ranges.
Every third seed has them. They exposed [a bug](bugs/pending-write-gives-up-majority.md).

## Third review of changed tests

A third model compared these checks with the failure model, by reading.

| Change | Finding |
|---|---|
| `isLeasePromised` and `hasVoidLease` | Within the case of a false override. That flag lasts for the run, so it also excuses later promotions of the same seed. |
| `isForgotten` in `hasRollbackRemovedParts` | Within the unnoticed revert. It does not verify that the rolled-back logs lack the commit record. |
| `checkExportedRangeDelete`, and the refusal below version 4 | Stricter, and equal. A missing deletion in an entry of a given-up history stays unchecked. |

**`TestShardThatMovedInALostHistoryKeepsBothMajorities`, seed 130264 at bf50dbfc** fails, and no check excuses it. The two rolled-back nodes were a majority of the control group and of shard 1.
They elected a control leader 2 ms after the reconnection, and 27 ms later one answered `Resolve` with an abort, for a commit of the other majority.
That is the unnoticed revert: the two nodes would answer the same in a partition. The node had heard of a newer state, so a gateway that took no abort before `StateConfirmed` would narrow the case.

## Fourth review of changed tests

A fourth model compared these checks with those of 2587ef16 and with the guarantees. It ran those that it changed, and judged the rest by reading.

| Change | Finding | Now |
|---|---|---|
| A standby's override beside a witness set `mayExceedLagLimit`. | A false one is in the failure model. In a run with an upgrade, a true or ignored one excused the window's end too. | Only a false one does |
| `checkLag` skips the first lag limit after a switchover. | Sound. The other site lacks only commits of the new timeline, which span less than the limit. | Unchanged |
| A witness crash that closes connections first seals. | Looser: a plain SIGKILL remained only beside a pause or a slow disk. | Odd seeds never seal. |
| `waitUntilSoleAwaitedObserver` | Looser in availability only: one isolated node may block the other site's restart. That needs its peers to have lost their stamps, so only it could show a revert. The script did not check that they have. | [It does now.](simulator-exemptions.md) |
| The check of outage logs reads a replaced disk again. | Sound. Only contiguous batches on a holder's disk advance the end. | Unchanged |
| False overrides pass `--endpoints`. | Equal: both sites still serve. `override-beside-answering-primary` covers the new refusal. | Unchanged |
| `two-standbys-pass-status-check` passes the override. | Looser: so did its control run, which needs none. | The control run passes none, and the other first requires the refusal. |
| A promotion that serves only reads exits with 0. | Equal. The changelog has that, and the test still requires the loss window, the remedy and the refused write. Its last `put` now waits for a `status` line, and no test of the command reads `awaits_operator`. | Unchanged |
| `partial-partition` waits for a forwarded route. | Equal, with the same limits. So are the two tests that drop forwarded messages. | Its README row is corrected. |
| `TestRefillUsesKeyListsOnlyAfterEqualDigests` | Stricter. A primary without an archive now has a digest, so a third case removes it from the response. | Unchanged |
