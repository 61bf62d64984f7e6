# Switchover, promotion, rejoin and the reconciliation log

All figures are from one 32-core machine that other work kept at a load average of 30 to 100.

## Problem

Two Raft-replicated sites, with a link that can fail at any moment, must change roles without two primaries
on one timeline. Every step has to survive the crash of whichever node is driving it.

## How procedures are driven

| Option | Verdict |
|---|---|
| The command line drives the steps by RPC | The operator's terminal becomes a coordinator that can die between fence and promotion. Not built. |
| A replicated step counter, with requests and replies between the sites | Every message needs its own retry, deduplication and timeout. Not built. |
| **A pure function from the replicated state and an observation to the next state; the sites only repeat a summary of their state** | Chosen. There is no step counter: role, fence and procedure say what comes next. A lost or repeated beacon changes nothing. |

## Who starts the timeline in a switchover

The old primary could start it and turn standby in the same step, which saves a round trip. But the standby's
cut keeps advancing through empty batches, so a delayed handover would put the fork below the standby's
checkpoint. So the standby starts it, at its own cut, by the same code as a forced promotion. The price is
that the primary cannot cancel once it has offered the handover. The standby can: after 2 s it replicates that
it declines, and the primary resumes. A link failure inside that one round trip leaves the primary fenced. That
is the two generals' problem, and the docs state it.

## The switchover's pause

Four round trips and five replicated steps predict about 560 ms.

| Version | Longest stall | Failed transactions |
|---|---|---|
| First, 10,000 commits/s, no TLS | 989 ms | 9,493 in two switchovers |
| No THROTTLED before the new primary's first lag measurement | 849, 902, 903 ms | 0 |
| The same with TLS, 5,000 commits/s | 1,046, 1,079, 1,125 ms | 0 |
| Reverse data connections dialed in advance | 849, 851, 882 ms | 0 |
| Reverse control connections too | 593, 594, 633 ms | 0 |

The clue was that a second switchover on the same cluster took 558 ms and the first 802 ms. Connections were
dialed on first use, and each direction has its own. The first guess covered only the data lane; the
acknowledgment that subscribes a stream travels on the control lane, between nodes that had never used it in
that direction.

About 250 ms of what remains is the new primary waiting for its first lag measurement. Counting from the
takeover instead would remove it, but a paused node learns of the takeover late and would understate its lag,
which breaks the loss window. Not built.

## Waiting before a switchover

A switchover was refused at once above 1 s of lag, so a machine that stalled for a second failed the runbook tests. A standby
without a current majority was noticed only after the fence, which cost 2 s of paused writes for nothing.

| Option | Verdict |
|---|---|
| The command line repeats the request | Every other caller of the API needs the same loop, and the simulator would not cover it. Not built. |
| A replicated "waiting" step | A refusal would replace the last procedure's record, and a dry run could not wait. Not built. |
| **The node that took the request repeats it for 5 s, and the leader defers a refusal whose cause can end by itself** | Chosen. The leader keeps no state, and the node already repeated unanswered calls. |

The 5 s are counted in ticks, so the stall itself does not use them up. A waiting request would fence at the moment at which the
lag falls below 1 s, and that lag is part of the pause. So it waits for 400 ms, and accepts 1 s only at its timeout.

## A promotion with one valid copy

After a refill or a re-forming, only the leader of a standby shard has a base. A forced promotion did not wait for the
others, on the argument that one copy is better than no primary. But the site reported three replicas and acknowledged commits that one
lost disk would destroy. The window was also far longer than assumed: followers copy a checkpoint, and a primary whose limit is lifted
delays its checkpoints by 5 minutes.

| Option | Verdict |
|---|---|
| Wait before the fork, as a switchover does | The followers need a checkpoint past the refill, and without a primary no timestamp advances. Not built. |
| Each shard leader refuses votes until it has heard from a valid majority | Adds a heartbeat round to every election. Not built. |
| **Fork at once, and let the gateways refuse writes while a flag in the state is set** | Chosen. The flag is set only if a majority is missing, so an ordinary promotion has no extra step. |

While the flag is set, a requested checkpoint runs as soon as it may. In the simulator the writes began 5 to 6 s after the promotion.

"Current majority" had three gaps, which a switchover shared. A re-formed shard with one voter was a majority of itself; the count is now
against the site's replica count. A follower counted until it had applied the fork that made its base stale; heartbeat
responses now carry the applied index. And a standby announced a higher replica count before it had the replicas.

## A promotion with two voters

A current majority was not enough. A re-formed group grows from one voter, so the wait ended at two voters and a learner. Every commit
was then on two disks, but the loss of either left one vote of two, and no leader for good. The acceptance fault `failover-then-disk`
hung in 8 of 19 runs, and in 3 of 3 more on a busy machine.

| Option | Verdict |
|---|---|
| Wait until every live replica is current | One slow follower would delay an ordinary promotion, and a standby disk that is being rebuilt would delay it by the whole copy. It is also more than needed: a voter without a base votes and stores the log. Not built. |
| Make the learner a voter at once while the count is even | Safe, because the quorum is two either way, and no wait. But a node with an empty disk would vote before it has caught up, which P10 rules out. After a lost disk, the shard would also stand still until the copy ends. Not built. |
| Let the survivor of two voters re-form the group | It has every commit. But a primary would then re-form without an operator, on the word of a node that says its disk is empty, and would again have one copy. It does nothing for a voter that is merely down. Not built. |
| Add both voters in one joint change | The same wait, and a second kind of membership change in re-forming and in the startup check. Not built. |
| **Wait for the missing voters, except on nodes that have failed** | Chosen. A group that has kept its voters waits for nothing new. The copies run at the same time, so the third adds little to the second. |

"Failed" was first to be the detector's verdict. But a node that is copying is the likeliest to be called slow for a moment, and a restart looks like
a death. So a node must have been dead or draining for 5 s. A node that keeps restarting can still hold the wait; the command names it.

The same window existed elsewhere. Each row has a script in `sim/redundancy_test.go` that failed before the change.

| Where | Cause | Fix |
|---|---|---|
| The control group | The wait covered only shards. | It counts too. |
| A promotion during a membership change | The replica count was ignored, because it might be only a target. | The change records the lower of both counts. |
| A switchover during `site set-replicas 3` | The standby announced three replicas once the third was placed. | It announces that lower count. |
| The end of `site set-replicas 3` | The leader had applied the third voter, and its followers still counted votes among two. | A leader reports a membership only when a majority, and every current voter, has applied it. This replaces a wait of two heartbeats. |

Three cases are left as they are. A wiped node's group has two voters for one heartbeat, between the removal of the old ID and the addition of
the new one; a loss then is the second before the first is repaired. So is a loss while a node that was down at the promotion is being copied.
`node remove` adds the new voter before it removes the old one, so it never goes below three.

All runs are of `-run RandomFaults -faults '^failover-then-disk$' -duration 40s -parallel 3`, at load averages of 60 to 120 on 32 cores.

| Version | Seeds | Passed | Hung | Promotions | Their median and longest time |
|---|---|---|---|---|---|
| With the wait for the third voter | 1 to 24 | 23 | 0 | 113 | 1.1 s, 2.6 s |
| With the next section's fix too | 1 to 30 | 30 | 0 | 151 | 0.9 s, 3.1 s |

Ordinary procedures still meet their targets. With `--rate 2000 --scale 0.01 --standby-replicas 3 --trials 3` at such a load,
`drill forced-failover` committed 299, 355 and 338 ms after the command, and `drill switchover` paused writes for 730, 589 and 617 ms.

## The loss window after a refill

The one failed run above reported a window from 2.8 to 13.1 s, and lost commits from 18 s. A refill moves a shard's timestamp, but wall times came
only with change batches, so a shard that had had none since dated its new timestamp by its old one.

Sending the primary's wall times with the rows fixes it, but reading on showed a second way to the same error. The primary measures lag from the
newest cut that it has heard of. A standby that has lost its disks restarts from older checkpoints, and can be promoted before it has regained that
cut. A script confirmed it (`TestLossWindowCoversCutThatWasLostWithDisks`). The random seeds had not, probably because their first batch covers the gap.

| Option | Verdict |
|---|---|
| No end for the window after any refill | Nothing tells the standby when it has regained the lost cut. Not built. |
| The primary repeats its confirmed cut, and the standby replicates it | A state change per beacon, or a second cut in the control group. Not built. |
| **The refill carries the time at which it began** | Chosen. Every lost cut is older, and the shard's checkpoint keeps the time. It widens the window only until the shard has caught up. |

The script's first two versions promoted too late or told a restarted node the cut by a message in flight, and the promotion was rightly refused.
The final one passes on 25 deployments, and fails on 15 of them without the refill's time.

## The loss window after a restore

The review found a third way to a window that ends too early. The whole standby went back to a copy of its disks while the primary
died, and reported the old cut plus the lag limit. A commit that was acknowledged 7 s after that end was lost.

| Option | Verdict |
|---|---|
| No end if a control replica's disk is known to be a copy | It needs a durable mark that outlasts the startup check, from every node, and misses the rollback that no node can detect. Not built. |
| No end after any restart, until the primary has been heard | A power loss of both sites would lose the bound. Not built. |
| **Count the lag limit from the control leader's election, if that is later than the cut** | Chosen. Every cut that the site has forgotten was confirmed by an earlier leader. It needs no state and no detection. |

The price is a longer window than necessary if the standby elects a leader during the outage. A standby clock that is behind gives the old end.
`TestLossWindowCoversCutThatWasLostByRestore` fails without the rule.

## Forced promotion

Stopping the streams at once gives the fastest promotion. Waiting 400 ms for a live primary to fence and ship
its tail turns a loss into none, and still meets the target: 539 to 696 ms to the first commit when the primary
has just died, and about 100 ms for the command when the link has been silent already.

What went wrong:

- The window first started at the wall time of the visible cut. The simulator found commits before it: a close
  record's wall time is taken after its epoch was issued, seconds later after a pause. Shards now report a time
  that precedes every commit above the fork.
- It first ended at the applied timestamp plus the limit. After a restart the applied timestamp is below the
  visible cut that the primary had heard of. It now ends from the fork.
- A superseded site that an operator promoted fenced itself again within 3 ms, because its recorded summary of
  the other site was now a sibling. The runbook test found it. Siblings now fence only on live contact.

## When a suspension ends

"The limit returns once the standby has caught up" would end a suspension at once if the standby is healthy,
which is when an operator suspends for planned work. Holding it until `resume` leaves a forgotten suspension
in place forever. So it ends once the standby has fallen behind and caught up, or on `resume`.

## The reconciliation log

- **Key.** The plan had the timeline in the key. With sibling timelines, one site holds a commit under the
  timeline it was made on and the other under the timeline it was rolled back from, which would give two entries.
  The key is the commit timestamp, the transaction ID and the shard. For the same reason the collector drops
  commits that the winning history contains.
- **One shard per entry**, by a hash tag, so that reading or settling one entry is not a scan of all shards.
- **A lost apply** has parts on shards that do not hold the mark, so the mark cannot identify it. Its
  transaction ID carries 48 fixed bits instead, and the collector skips such IDs.
- **Discarding** waits for the standby to pass a fresh timestamp even if nothing was merged. A primary that has
  been replaced unawares takes every lost commit for a live one, and would otherwise discard them all.
- **Fetching** one batch per round trip took 3.2 s for 4,470 transactions, because a batch spans 100 ms. With
  256 KiB per fetch, 1,548,444 transactions were rolled back, merged and counted in 28 s.
- `rejoin` once reported 8 entries of 4,470: it finished before the primary had heard that there was anything
  to merge. The list of lost batches now goes out with the first beacon after a fork.

## Deletions since the fork

`reconcile apply` compares a key's version with the fork timestamp. A deleted key has no version, so a lost `put`
created it again. The first release candidate only documented that. The ordinary case shows why that is wrong:
a client repeats its lost insert on the new primary, the row is processed and deleted, and `apply --all` brings it back.

| Option | Verdict |
|---|---|
| Refuse every `put` of an absent key | Most lost transactions insert a row, so operators would always pass the flag. Kept as the fallback. |
| Consult the checkpoints' key lists | They are bounded, and under load are gone long before a lost site returns. |
| Pin a snapshot at the fork | It ends when the replicas restart, and grows until the old primary rejoins. |
| Record in each lost batch which keys existed at the fork | Misses the ordinary case above. |
| Versioned deletion marks in the base's row format | Touches every read path, scans, digests and row diffs. |
| **A system row per deleted key, added by the shard leader to the deleting transaction** | Chosen. It is an ordinary row, so checkpoints, restarts, row diffs and shipping needed no change. |

The difficulty is when to stop, because a queue would otherwise leave a row per message for ever. The flag is on
the timeline whose fork it serves, and an entry trusts tombstones only if a recording timeline has exactly its
fork timestamp. A wrong decision to stop therefore costs an `--overwrite`, never a row. The flag is cleared before the
sweep and not after it, and only once the standby has the last mark: a failover could otherwise make an entry pending
again behind a standby's outdated copy of the flag.

A first version put a "key exists" condition on every `add`. Its shared lock conflicts with the other applies' `Add`s
on the same account, so the condition is on the tombstone instead.

## Rejoining with a destroyed shard

A promoted site has one replica per shard at first, so one lost disk destroys shards. Its rejoin then waited for ever:
for those shards' fence, and for the prepares that name them.

| Option | Verdict |
|---|---|
| Re-form the shard empty, as a primary shard | It answers every query with a refusal, so a commit that was acknowledged is aborted and exported nowhere. |
| Commit what all survivors have prepared | A client's resolution could be told "committed" for a transaction that aborted. |
| Export every prepare at the fork, without resolving | One shard exports the commit and another an unknown outcome, for a transaction that the survivors could decide. |
| **Resolve among the survivors; the rest stays prepared, and the fork record exports it** | Chosen. "Unresolvable" is a flag in the leader's memory that any gateway derives again, so it needs no record. |

The operator names nodes, not "whatever has no leader": a site that has just started has no leaders at all.

## Memory of lost commits and pins

A fork turns up to a whole delta into lost batches, and a pinned snapshot keeps the delta as of its creation, while the
delta fills again. Neither was counted.

| Option | Verdict |
|---|---|
| Keep lost batches on disk only | They reach the disk with the next checkpoint, which needs a cut on the new timeline, so the peak is the same. |
| Count them as delta | A full delta refuses the very commits that merge them. |
| **Take them from the other budgets, down to a minimum** | Chosen: the row cache or backlog first, then the delta. |

A pin is charged only for segments that the delta has dropped, so the short snapshots of audits cost nothing.

## Rejoin with ten times the data

`drill forced-failover --rate 30000 --duration 3s --warm-up 3s` took 1.6 times as long at `--scale 1` as at 0.1, and moved 1.22
times the bytes. The drill killed the primary 5 s after the bulk load. A checkpoint follows 5 to 15 s behind, so the restart
replayed up to 15 s of loading, which is ten times as much at the larger scale. The extra bytes were the load that ran meanwhile. So the
drill varied the recent writes along with the data; `--settle` now separates them, and the old command still runs as before.

| Scale | `--settle` | Restart | Rejoin, with restart | Moved | Conditions |
|---|---|---|---|---|---|
| 0.05, 0.5 | None | 1.29, 1.99 s | 4.04, 3.85 s | 35.4, 33.5 MB | 10,000 commits/s, load average 190, one run each |
| 0.05, 0.5 | 20 s | 1.26, 1.06 s | 4.19, 3.89 s | 35.0, 32.6 MB | The same |
| 0.1, 1 | 20 s | 0.84, 0.85 s | 2.14, 2.04 s | 82.2, 81.7 MB | 30,000 commits/s, idle machine, one run each |

Reading the path found one real dependence: a rollback copied every remaining commit of the delta, on the worker's loop. It now
copies only the segments that hold a commit above the fork; that gain was not measured alone. The first version appended the
copies to the last kept segment, whose sorted runs an open snapshot shares, and the model test saw an `Add` twice.

`lagging-replica --rate 10000 --settle 20s` took 2.5 s and 43 MB at scale 0.05, and 1.3 s and 24 MB at 0.5, at a load average of 170 to 270.

## Promotion margin

Promotion took 430 ms, and up to 1,039 ms with a backlog at 105,000 commits/s. Of that, 400 ms was the wait for a dead primary's
fence, counted from the command. It now ends when the primary has been silent for 250 ms, two and a half beacons. On an idle
machine the backlog case took 229 and 289 ms; changes to the client's retries contributed an unknown part.

Two ways to shorten the switchover were rejected on paper. Streaming before the first acknowledgment saves 110 ms only if the old
primary forks within about 20 ms, which is not the slow case. Offering the handover before the last commit is confirmed saves a round
trip, but a link that breaks during the drain would then leave the primary fenced.

## First measured times

Both sites on one 32-core AMD EPYC virtual machine that other work kept at a load average of 30 to 100; 64
shards, 60 ms each way. Each figure is one run.

| What | Result | Command |
|---|---|---|
| Writes paused by a switchover, TLS on | 593, 594 and 633 ms, no failed transaction | `switchover` during `bench --rate 5000` on `local up --tls --standby-replicas 3` |
| `promote --force` to the first commit, primary just killed | 547, 568 and 696 ms | `drill forced-failover --rate 10000` |
| The same with 9 s of backlog | 539 ms | `drill forced-failover-backlog --rate 10000` |
| `promote --force` itself, primary already silent | 101 and 115 ms | |
| `rejoin` after about 18,500 lost commits | 2.1, 2.9 and 4.7 s; 0.62 to 0.64 bytes moved per byte missed | `drill forced-failover --rate 10000` |
