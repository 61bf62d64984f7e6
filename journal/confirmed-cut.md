# No fork below the confirmed cut

## Problem

Four steps could start a timeline below a cut that the standby had confirmed: `node recover`, the promotion of a primary that had lost history,
that of a restored standby, and that of a standby's minority. Feeds had delivered those commits, and both sites may have merged them into tables.
Each repair of the result brought the next bug: [entries with the wrong fork](bugs/recover-then-promote-mislabels-entries.md),
[entries of live transactions](bugs/kept-vote-drops-lost-part.md), and [rows in place of transactions](bugs/standby-disk-loss-exports-rows.md).

## Options for `node recover`

| Option | Verdict |
|---|---|
| Refuse whenever a survivor is below the cut | A follower that is a few milliseconds behind would force a site failover, and a standby with one leaderless shard would leave no way to continue. |
| Refuse if the standby can be promoted, and fetch otherwise | The fetch would run only after three faults, and so almost never in tests. |
| Refill the standby from the healthy shards, and promote it | It needs no new record, but fails if the standby lacks a node. |
| **Always fetch** | Chosen. The change feed's history already serves any interval from any replica, from memory or from the log. |
| Fetch row diffs too | It would reach beyond `log_retention`. A survivor that is so far behind is better served by a promotion. Not built. |

The standby replicates a **hold**: its cut is final for this timeline, and it grants no more leases. A fenced role would also have frozen the cut, but needs a leader in every shard, and stops standby reads.
The hold also makes it unnecessary that the standby replicates the new timeline before the export. If it is promoted first, it forks at the held cut, which is at or below the recovery's fork, so it keeps nothing that was exported.
It stays promotable throughout, in case the survivors die too.

Fetched batches are logged, and only the fork installs them. Applying each at once would have mixed them with a log tail that a later leader may have dropped, in a state that a failed fetch leaves behind.

A silent standby may have any cut, so the override does not replace its answer. `site detach` continues then.

### Given-up nodes that still run

The survivors cannot record anything at an arbiter before they have a control group. So the groups are re-formed first, but serve nothing, even if only the control group was lost.
The new timeline needs a new claim, and its writes wait for the old claim's lease. The given-up majority can get a lease from any one arbiter, so all must answer.
Without a lease, as in a single site, only the override continues. Each node checks what it can before it re-forms anything, and omits the nodes that it hears from the order.

## A restored standby

A standby is not promotable while most replicas of a shard are on restored disks, after an order has re-formed its control group, or below the confirmed cut in the primary's heartbeats.
The first two end when it reaches a watermark that a healthy primary has sent since. The primary's confirmed cut would be a lower target, but a restart resets it.

The witness stores no cut. As an observer it has each disk's log position, which detects the same reverts, and those of single nodes too.

## What no protocol can fix

**Claim.** Suppose that a standby's disks are reverted in place, that nobody who remembers their later state answers before the promotion, and that the primary's storage is bounded
by its live data plus a constant. Then no protocol both lets a standby be promoted under the override, and exports every lost transaction whole.

1. Let D be the standby's disks at time t. In run A, both sites and the witness lose power at t. In run B they go on, the standby confirms more commits, all lose power, and its disks are reverted to D.
   In both runs only the standby starts, at the same wall time, and an operator truthfully states that the others are stopped and have not continued alone.
2. The standby has the same disks, clock and messages in both. It must accept in A, or two sites could not survive the loss of one. So it accepts in B, and forks below the confirmed cut.
3. In B, let clients commit n transactions after t, each of which puts one of two values under `a`, and then one that puts fixed values under `a` and `b`. The standby confirms all of them.
   There are 2^n such runs, with the same live data. Once n exceeds the primary's and the witness's storage in bits, two of them leave the same disks there. The standby has D in both.
4. The export is a function of those disks, so it is the same in both runs, whose lost transactions differ. It is wrong or incomplete in at least one.

The primary cannot keep only what a copy might lack, because it never learns that a copy was made. Refusing writes once its storage is full would stop every healthy deployment.

**Safe default.** The old primary exports whole transactions as far back as its log reaches, and the last change of every other key as an incomplete entry, which `apply` refuses
(`TestCommitLostWithStandbyDiskIsExportedWhole`, `TestUndetectableStandbyRevertExportsRows`). Without the override, the reverted site does not start.

## Wrong guesses

- I took the entries of live prepares for unreachable once no promotion forks above a recovery. A sweep found the other way: the recovery refuses, the standby is promoted, and the survivor rejoins with its old prepares.
  A rejoin now fetches up to the fork too. If that fails, [its votes below the fork get no entry](undecided-prepares.md).
- Capping the standby's timestamp at the hold left the loss window's start at the uncapped one, 170 ms too late in one seed of 60.
- An order first omitted every node that had been heard since its start. A heartbeat that was in flight at the loss then blocked the recovery for good.
- A seek point of the log index could follow the recovery record. A feed that replayed from there missed the fetched commits.
- A primary that ran alone recorded a bound of its silent standby's cut, so that the override could recover it. A tester (a model) kept the survivor down while the standby returned, and the outdated bound lost a confirmed commit. The bound is deleted.
- A survivor that had missed `standby attach` took its site for a single one. It now refuses if its configuration file has another site, or if one sends to it.
- The replicas report their rollback floors only once the fence names recovered shards. The step that recorded those shards took the missing floors for zero, and could fork at once.
  Seed 20115 of `TestRecoveryKeepsTransactionsWhole/large` at 0d07ee6d thus forked below every checkpoint of an intact shard, which then served nothing. The floors now count as unknown until they are reported.
- A rejoin that never ended (`TestChangeFeedsAfterLostHistory`, seed 14) had nothing to do with the fetch. A standby without a cut kept a round of refills until its digests were proven, and a shard that had reached
  the round started no further refill until then. Such a round now ends once every shard has reached it.
- A recovery waited 2 s for transactions in doubt. If all queries were lost meanwhile, it also exported a prepare that an intact shard would have aborted (seed 20280). It now [waits for answers](undecided-prepares.md).
