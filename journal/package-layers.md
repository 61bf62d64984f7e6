# Layers, terms and durations

## Problem

`internal/` had about sixty sibling packages, with the test harness among them. Nothing showed or enforced which
may import which. The timeouts of one protocol were spread over a dozen packages, and only comments ordered them.
Several central concepts had private names.

## Layers

| Option | Verdict |
|---|---|
| One `testing` directory for all of the harness | `bench`, `drill`, `demo` and `local` are commands, so the binary would import `testing`, and no rule could forbid that. |
| `adminclient` and `backup` under `cli` | The server's findings (`health`) use `adminclient`, and the command line starts the server: the layers would form a cycle. |
| A package each for the coordinator, admission and epoch fetching | They are separate types already. As packages they would have to export most of their fields. Not built. |
| **Thirteen layers, derived from the import graph as it was** | Chosen. `harness` is in the binary and `testing` is not. No import had to be reversed. |

depguard has one rule per layer. Test files are exempt, because tests of low layers start whole clusters.
`faults` is under `server`, which links it for `--fault-controls`. It wraps actors and the log from outside.

## Durations

`base/timing` holds the constants of the protocols between nodes, and with clients. Moving every duration there was
rejected: a sampling period has no relation to them, and is clearer beside its code. The client's and the transport's
timeouts were left out at first for the same reason. That was wrong: the relations that no reader of one package can see
are exactly those between a caller and its callee, such as the client's oldest epoch and the lifetime of an ID.

A relation is the conversion of a constant difference to an unsigned type, so a violation does not compile. A test
could print a better message, but someone who tunes a timeout runs the tests of its user, not those of `timing`.
All relations held with the existing values. One could not be asserted: `PinTimeout`, at a minute, was above the client's
call timeout of 20 s, so a Go client never saw the gateway's error for a pin that no shard answers. It became 17 s, because a stalled replica refuses a pin
at its first repeat after 15 s. The call timeout became 23 s, because the pin may first wait 5 s for its timestamp. Both relations are now asserted.

## Types

`shard.leader` had the state of both roles. It is now a small common part, which `primaryLeader` and `standbyLeader`
embed. The replica holds typed pointers and no interface, because nearly every caller needs one particular role.
One behaviour changed: a standby's leader used to grant an advisory lock that no commit could use, and now rejects it.

That left eight types of 51 to 94 methods, whose parts reached everything through chains such as `l.replica.worker.host`.
Listing the fields that each method used showed the same shape in most of them: a core of state that everything reads, and
clusters of fields that five to ten methods own. Each core became a type that refers to no part.

| Type | Methods before | After | Core | Parts |
|---|---|---|---|---|
| `shard.replica` | 94 | 24 | `localShard` | `checkpointer`, `importer`, `exporter`, `snapshotSet`, `pinServer`, `readServer`, `loadQueue`, `appliedQueue` |
| `shard.Worker` | 60 | 26 | `resources` | `replicaSet`, `pinStore`, `epochSource`, `reporter`, `responder`, `digestQueue`, `takeoverPacer`, `checkpointScheduler` |
| `shard.primaryLeader` | 59 | 40 | `leader` | `transactionTable`, `validator`, `shipper`, `confirmationQueue` |
| `multiraft.Replica` | 89 | 41 | `replicaState` | `Supervisor`, `SnapshotNeed`, `elector`, `confirmer`, `joiner`, `outbox` |
| `gateway.Gateway` | 57 | 30 | `services` | `callTable`, `timestampSource`, `requestTable` |
| `control.Agent` | 62 | 36 | `nodeView` | `lifecycle`, `callQueue` |
| `control.leader` | 51 | 29 | `nodeView` | `shardMonitor`, `mergeSupervisor` |
| `shardstate.State` | 72 | 58 |  | `statusTable`, `wallTimeIndex`, `lostQueue` |

The counts are of declared methods. An owner embeds its core, so that one's queries are promoted to it.

| Option | Verdict |
|---|---|
| An interface per part for what it needs of its owner | The pointer would remain, under another name. Used only where Raft calls back (`groupObserver`, `BarrierLog`). |
| Parts return effects, as `recovery.Machine` does | Used where the effect is one flag, as in `Supervisor`. For votes it would allocate on the hot path. |
| A single function for the one thing that a part triggers | Used for reopening a replica, resuming a call and requesting a close record. |
| Subpackages of `shard` and `gateway` | Every part uses the core, whose fields would all have to be exported. Not built. |
| Splitting `failover.transition` (76 methods) | It is the argument of one pure function and has three fields, so there is no state to split along. |
| Splitting `shardstate.State` further | A fork, a rollback and a checkpoint each touch nearly every remaining field. |

Moving methods cannot fail silently, but wiring can: one part lacked its core, which compiled, and failed in every test.

## How the move was checked

The durations, the renaming and the move were each made by a script. Before and after them, eight simulator seeds gave
the same trace, line for line. The first comparison seemed to fail: the protobuf library varies the spaces of its text
format from one binary to the next. A rehearsal also showed what the compiler cannot: datadriven scripts name message
types and fields, and tests read the manual through relative paths.

The splits were checked in the same way, with every message in the traces of eight runs: six mixed seeds, one with change
feeds and one with lost standby disks. They too seemed to differ at first, because two log lines print addresses.
