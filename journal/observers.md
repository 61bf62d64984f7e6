# Observers: noticing a reverted disk before it votes

## Problem

A disk that is reverted in place looks like an ordinary restart. The rules for [suspect disks](old-disks.md) handled every such case once the disk was marked, but nothing marked it.
Six known losses had that cause: [a lost commit](bugs/reverted-disk-loses-commit.md), [an overwritten log tail](bugs/unapplied-tail-not-exported.md), [both symptoms of a split shard](bugs/split-shard-answers.md),
[given-up nodes that serve again](bugs/recover-splits-transaction.md), and a rollback that is faster than the history lease.

## Options

| Option | Result |
|---|---|
| Treat every start as suspect | Safe, but one dead node blocks every restart. |
| Keep the stamps in the control group | A cold start needs that group's votes before it can read them. |
| Every node observes every other | 10,000 reports per interval at 100 nodes. |
| Derive the observers from the membership, such as the next six on a ring | A disk from before a membership change asks its former observers, whose stamps are as old as its own. |
| **A stored list of up to six, and one external vote** | Chosen. An observer stays one until it is removed from the site. |

## Design

A disk's **stamp** is its start count and its durable log position. A node reports it every 100 ms while it changes, and observers sync it every second. A commit waits for none of this.

1. A starting node first logs the position that it found, so its writes while it waits cannot hide a revert from a second start.
2. It asks its observers. If one remembers a later stamp, it starts again as `--restored`.
3. Otherwise it needs more approvals than silent observers, or no silent observer. The external vote breaks a tie, and an observer without a stamp counts for neither side.
   One approval must come from a running node or from another location, because a whole site can be reverted to one snapshot. With such an approval, answers from the whole site suffice too, which matters at two nodes.
   Unless the whole site has answered and one node of it runs, every external observer gets 500 ms. A later answer that shows a revert still stops the node.
4. It syncs the next start count, has such a majority sync that, and runs.

The external vote is cast by the witness or by any of three nodes of the other site. Until step 4 ends, the node's other actors get no messages, so no rule in them had to change.
A running node whose stamp falls below one that it has registered has resumed from a memory snapshot, and also starts again as restored.

## What remains, and why

**Claim.** No protocol keeps all three of these, if a disk can be reverted while another node is dead:

- (a) A commit is acknowledged once two of three replicas have it, without waiting for the third, the other site or the witness.
- (b) With one node dead and the other site reachable, restarted nodes serve.
- (c) No read misses an acknowledged commit.

**Proof.** A, B and C hold a shard. From time t, all messages from A and B to anyone else are lost.
In run 1, a commit x that arrives after t is acknowledged at t', as (a) requires. Then A dies for good, and B crashes and gets its disk of time t. In run 2, A dies and B crashes at t.
In both runs the network heals, and B starts, at the same time after t'. Every live process then has the same disk and has received the same messages in both runs, so they act alike.
Run 2 has one dead node and no revert, so by (b) they serve. They therefore serve in run 1, without x, against (c).

A lease from the observers does not help: choose t' within it. The proof assumes that no counter of B's machine outlives the revert, and that x's client is not asked.

**So a revert goes unnoticed** only if every observer that answers has no later stamp. It loses a commit only if the commit's other copy is absent too, which makes two faulty replicas of three. The cases are:

- The snapshot is from the run that ended last, and younger than the last report to reach those observers: 100 ms, 1.1 s if they crashed too, and longer if they were down or cut off.
  A revert past a start is noticed, unless those that synced the start and those that answer are disjoint. That takes a lost observer disk, an override, a two-node site, or an external vote that two different machines cast.
- All of them were reverted with it, as with snapshots of both sites, or there are none, as in a one-node deployment.
- An operator has used `--allow-unreported-loss` or `node recover` in place of the observers that knew.
- A group's majority is reverted to before deployment version 4, and hears from no later node. It must assume a rolling upgrade, in which its peers understand no query and there is no override.
  Each such node ignores the members on its disk until they show that they are below version 4 too. Members that joined later are queried, but not ignored.

H2, H3, H8, H9 and H11 stay as detectors, which miss a loss that the standby never received, and `--restored` declares a revert.

**Without (b)'s condition, the default is to wait.** Let B restart before x in run 1. If the other site is silent or absent, only A knows of that start, and B must choose between (c) and the 5 s of P3. It waits, and `status` names A
(`TestUnvouchedNodesWaitForOverride`, `reverted-disk-loses-commit`). The same holds for any cold start without the external vote in which a node is silent.
A [clean stop](bugs/dead-node-blocks-restart.md) has since become evidence, and a complete site [elects leaders while it waits](bugs/site-restarts-behind-cut-link.md).

## Wrong guesses

- **"A given-up node is safe once it has the survivors' state."** An approval carries the site's newer state, which the node first adopted. With 40 ms of contact, two given-up nodes then served their old rows on the new timeline:
  their disks were intact, so the approval was right. A state that shows a missed recovery now makes the node's replicas suspect.
- **"A new disk can count its starts from 1, and catch up on contact."** An observer that was unreachable meanwhile then reported a revert at the next ordinary start, which failed 2 of 8 seeds of a lost-history sweep. So did one after an override. Each start count is now at least the time in milliseconds.
- **"A disk from before version 4 needs to listen for only 1 s."** A tester (a model) started such a snapshot 3 s before its peers, and lost a commit.
- **"Any one answer can cast the external vote."** Testers (models) showed both halves wrong: an empty witness stood in for a stopped standby, and a standby that had been down answered 40 ms before the witness that knew.
- **Holding a node moves its timers.** The wait of a damaged sole voter for another leader began in the constructor, and would have expired during the hold.

## Cost

Each node sends at most ten small messages per 100 ms and logs one record per second. Each message to an actor passes two atomic loads.
On processes, with 60 ms between the sites and on an overloaded machine, the wait took 17, 16 and 16 ms at three restarts of one node, and 258, 325 and 259 ms at three cold starts of the primary.
Throughput was not measured.

## Tests

Every simulator run checks that no node votes or answers before a majority has replied, that no intact disk is reported as reverted, and that no two quorums of a group commit different entries while a disk with the first one survives.
The last check ends for a site at a quorum recovery, and at a rollback that the simulator hides from the observers in order to test the detectors.

Two of the first 1,200 seeds of `TestRevertedDisks` failed. In one, the two reverted disks had the only copies of an entry, which P1 excludes, so the script now stops one of them first.
In the other, a suspect replica crashed after installing a row diff, took that for a copy of a running node, and gave up its vote. That check now runs only at the first start of a marked disk.

With a rollback that is hidden from the observers, the sweeps checked more than the failure model promises, and two seeds failed at e778d412. Both were first taken for its second case, and only one is.

- `TestChangeFeedsAfterLostHistory`, seed 8020. The copies of two disks were taken 1 ms after a prepare was sent. The transaction committed, and only one shard's part was live after the rollback. The standby had a prefix of both histories, so nothing fenced the site.
  That is the second case. The check now allows a missing part only if the logs with which most of its shard's replicas started lack that part, and the final timeline continues them.
- `TestLostHistory/rolled-back_majority`, seed 8033, was [a bug](bugs/restart-revives-invalid-pin.md).

A model traced four later seeds with such a rollback. All pass at 1a45bcf9, which proves nothing, because a seed's schedule changes with the code.

- `TestLostHistory/rolled-back_majority`, seed 100201 at ac7b72b6 (P6), was **a checker bug**, [since corrected](simulator-exemptions.md#errors-of-the-checker). The copies are from epoch 636, and the standby had later epochs only of shards 1 and 2.
  An intact node won both elections, so the standby had a prefix of both histories, and its cut was 7 epochs behind the commit.
  `isStandbyPrefix` assumes that every shard is rolled back, so `checkLag` dated that cut by the original history. With the flag forced, the seed passes every check.
- `TestLostHistory/rolled-back_majority_from_a_stopped_copy`, seed 100194 at ac7b72b6, was **a checker bug** too. A stopped copy held an uncertain vote of a transaction that committed after the copy.
  P8 allows its incomplete entry with an unknown outcome. The chunk stores no vote, which the exception of fd403373 requires, so the check failed.
- `TestShardThatMovedInALostHistoryKeepsBothMajorities`, seed 150051 at 357811f8, is [**a fixed bug**](bugs/pending-write-gives-up-majority.md). It passes with only 1a81d8f4 applied.
- Seed 130264 of that test at bf50dbfc is **the unnoticed revert**. The rolled-back nodes were the former majority of the control group and of shard 1, and elected leaders for both.
  One then answered `Resolve` with an abort. Their observers knew later stamps, so they ran only because the simulator hid the rollback.
  The effect exceeds what the failure model lists: the commit was acknowledged after the revert, and none of its copies was absent. No check excuses it.

**Open.** After `node recover` in a single site, a given-up disk and a wiped node that return within seconds of each other count as an unchecked majority (H10), although the survivor has filled both.
The site then refuses clients, and `status` names `standby suspend`. Seed 36 of a simulator script showed that, and 5 of its 82 seeds stayed unavailable.
