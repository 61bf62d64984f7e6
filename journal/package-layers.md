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

`base/timing` holds about a hundred constants of the protocols between nodes. Moving every duration there was
rejected: a pacer's interval or a command's timeout has no relation to them, and is clearer beside its code. The client's
and the transport's timeouts also stay where they are.

A relation is the conversion of a constant difference to an unsigned type, so a violation does not compile. A test
could print a better message, but someone who tunes a timeout runs the tests of its user, not those of `timing`.
All relations held with the existing values.

## Types

`shard.leader` had the state of both roles. It is now a small common part, which `primaryLeader` and `standbyLeader`
embed. The replica holds typed pointers and no interface, because nearly every caller needs one particular role.
One behaviour changed: a standby's leader used to grant an advisory lock that no commit could use, and now rejects it.
`primaryLeader` still has about 60 methods and a pointer to its replica. Votes, locks and reads share `maxTimestamp`
and the lock table, so a further split needs a design of its own.

## How the move was checked

The durations, the renaming and the move were each made by a script. Before and after them, eight simulator seeds gave
the same trace, line for line. The first comparison seemed to fail: the protobuf library varies the spaces of its text
format from one binary to the next. A rehearsal also showed what the compiler cannot: datadriven scripts name message
types and fields, and tests read the manual through relative paths.
