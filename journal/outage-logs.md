# Outage logs: a dead standby node must not stop the writes

## Problem

The standby has one copy. With one of its machines down, the cut stood still, and the primary refused all writes after 8 s until an operator
[lifted the limit](standby-machines.md). The customer wants one copy, and at most 10 s of acknowledged commits that the standby site lacks.

## Options

| Option | Verdict |
|---|---|
| Lift the limit automatically | Gives up the 10 s. |
| Permanent log-only voters | An estimated 21% more CPU and disk bytes without any fault. |
| Recover the shard's Raft group on another node, without rows | The returning disk then belongs to a dead group, and its rows would have to be joined to another log. Forks, refills and feeds would all meet a replica without rows. |
| Keep the batches in the node's write-ahead log | It deletes segments oldest first, so hours of one shard would pin the entries of all. |
| **A second receiver of the change stream, with files of its own** | Chosen. The Raft group is untouched. A replica that is below the cut is an existing state, and the log is one more source for it. |

## Design

The only new replicated state is a list of **outage logs** in the standby's `SiteState`, each with a shard, a holder and the cut at which it starts.
A shard's last log receives the stream. An earlier one ends where the next starts.

| Cut | Definition | Used by |
|---|---|---|
| Logged (the cut) | The lowest received timestamp, with the holder in place of the replica | Confirmation, the primary's checkpoints and feeds |
| Readable (the visible cut) | The lowest applied timestamp of the other shards, at most the cut | Standby reads and checkpoints, admission |
| Promotable | The cut, once every replica has it and no log is left | Promotion and switchover |

1. A shard has had no leader for a twentieth of the lag limit, and its node is dead. The control leader opens a log at the cut, with no cut in flight.
2. The holder subscribes there. Its batch ends are matched against the digest vectors like a replica's.
3. The returning replica reads the logs. If they do not reach it, it refills from the primary as of the cut while the holder goes on.
4. When it is close, the cut waits for it. Once it has the cut, the logs are dropped and it subscribes again.

### Fencing the old receiver

It may only be cut off from its site, and in any case has batches above the log's start that no vector has matched.

- Acknowledgments carry the version of the standby's state, and a primary ignores older ones while a newer subscriber is live. That only keeps the stream steady.
- Safety needs no help from the primary. The cut ignores the replica's reports. The replica applies nothing above the start until it has compared its digests
  with the log, and a node takes no cut without the state that it came from. Batches that differ are of a history that the primary has lost, and are rolled back and exported.

### Cases

| Event | Result |
|---|---|
| The holder restarts | It continues its log if that reaches the cut. |
| The holder dies, or loses the log | A new log starts at the cut. The replica refills across the gap, or reads the old log if that returns. With two of three nodes down there is no control majority, and writes stop. |
| The budget is used up | The holder closes its window, so writes are refused at the lag limit. |
| `rereplication_delay` passes | The shards move as in `node remove`: the new replica stages its rows before it gives up the old disk. |
| Switchover, forced or automatic promotion | Refused while a log exists. Catching up needs no primary, so a disk that returns after the primary's loss makes the site promotable at the cut. |
| `node recover` on the primary, or a rejoin | A replica reads its logs before it follows a new Mode. The logs [continue on the new timeline](bugs/recover-beside-dead-standby-node.md). The fetch for a recovered shard needs that shard's standby replica, as before. |
| A restored replica | It is below the start, and refills. |
| A restored holder | Its log is below the cut, and is replaced. |
| The lag limit is lifted | The same, until the primary's checkpoint passes the log. The cut then stands still, as before. |
| Feeds | The primary's are not affected. The standby's wait for the missing shards (F1). |
| Rolling upgrade | Logs need deployment version 4. |

### What the first batch proves

A holder has no digest of the shard at the start, and a new control leader has none either. Replicating a position per shard with every cut would tax the main job.
So at first the primary vouched: only a leader whose process had been checked against the standby (H3) served a log's first batch. That [stopped the writes after a restart](bugs/primary-restart-blocks-outage-log.md),
and each cut now carries the digests that have changed. The replica compares the digests when it returns.

## Results

**Without a fault.** `bench --workload freight --rate 50000 --scale 0.2 --duration 20s --timeout 5s` on a 32-core virtual machine, alternately. All runs verified.

| Commit | CPU per commit, µs | Disk bytes per commit |
|---|---|---|
| 3ad1ccbf, the parent | 253, 226, 232, 231 | 3,886, 3,977, 3,974, 3,961 |
| a0f3908c | 231, 246, 238, 212 | 3,946, 3,954, 3,935, 3,949 |

The median CPU rose by 1.2%, which is far inside the spread. Three runs each at 150,000/s showed nothing, because the host was busy and both versions were overloaded (241 to 255 µs against 190 to 259).

**With a fault.** `drill NAME --rate 50000 --scale 0.2` at 457e2576, twice each on 12 cores that other tests shared. All runs verified, and none refused a write for the standby.

| Drill | Commits/s before any failover | Misses until then | Catch-up or refill |
|---|---|---|---|
| `lose-standby-node` | 39,270; 49,985 | 815,771; 0 | 10.8 s; 12.3 s |
| `lose-standby-node-refill` | 44,024; 45,403 | 45,185; 72,151 | 17.4 s; 22.8 s |
| `lose-standby-node-and-primary` | 49,850; 49,248 | 0; 0 | 1.5 s; 1.5 s |

The first run and the second refill were overloaded before the fault. No quiet machine has run the refill at that rate.

## Wrong guesses

- A replica whose log was lost asked for the rows at the cut. One that had been cut off had regained the stream while the holder was down, and was above the cut. It discarded that refill as obsolete, for ever
  (`TestStandbyOutages`, 1 seed in 1,000). It now asks for rows above its own batches.
- I expected an operator to let the site catch up before `site detach`, and left the logs out of it. That [lost confirmed commits](bugs/detach-drops-outage-logs.md).
- The simulator's check of the holders' disks twice failed a correct run. Restored control disks can bring back a log that was dropped, and a wiped holder can then write the same segment again.
- An evacuated node that was only paused checked its old replicas only while its site was the standby. A tester (a model) promoted the site first, and the old replica led a second group in the promotion's term.
  Such a replica now follows no Mode and announces no leadership.
- A sweep found an older bug (`TestStandbyDiskLosses`, seed 140160 at ac7b72b6): a restored control group published its cut under a timeline that its node had adopted from a peer.
