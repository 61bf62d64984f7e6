# Log replication outside the Raft library

## Problem

With 1,024 shards nearly every vote is a Raft entry of its own, and each shard also logs 12.5 close records per second.
The library's `Step`, `Ready` and `HasReady` took 13% of a saturated primary's CPU, and the conversions to and from its types and the collection of their garbage came on top.
Every field of its messages is a pointer, it clones each proposal through reflection, and one entry passes it as about ten messages.

## Options

| Option | Verdict |
|---|---|
| Bypass the library in a steady term, and advance its private indexes through reflection | A prototype gained 1 to 4%. It breaks with any release of the library, and every rule exists twice. |
| The same with a modified copy of the library | A fork to maintain, and still two paths. |
| Bypass it, and replay placeholder entries and acknowledgments into it before anything unusual | A `RawNode` cannot be created as a leader, so the replay can never be skipped. Each of a dozen callers would have to remember it. Not built. |
| **Implement all of replication, and use the library for elections and membership changes** | Chosen. There is one path, so nothing has to be kept in step. |

An election depends only on the term, the vote, the leader, the last entry and the membership. So `consensus.Node` starts a `RawNode` from those when it needs one, and keeps it only while it is a candidate.
The followers' progress and windows are the library's public `tracker` types.

The messages are unchanged, so the change needs no deployment version, and a group may mix both implementations.

## The comparison with the library

`TestNodeMatchesLibraryOnRandomSchedules` runs every replica of a group twice on one disk, as a `Node` and as a `RawNode`. After each event it requires equal messages, writes, roles and follower progress.
The events are lost, repeated and reordered messages, delayed writes and applies, restarts, campaigns, transfers, membership changes, compactions and cache misses.

There are two intended differences. A shard's leader does not build the empty appends that announce a commit index, which were dropped before.
And the library ignores a completed write from an earlier term, while the `Node` ignores one only if entries have been replaced since, so it may apply sooner.

Six mutants of the replication rules fail this test, and two more fail direct ones. The random schedules alone missed those two: a commit index beyond the compared entries, and the write of a replaced entry.

## Result

`internal/testing/commitcost -shards 64 -scale 0.01`, before and after this change alone, side by side on a loaded machine. The figures are per commit, and include the client.

| Commits/s | Allocations | KB allocated | User time in µs |
|---|---|---|---|
| 1,500 | 1,032 and 342 | 71 and 41 | 2,314 and 2,081 |
| 37,500 | 129 and 37 | 19 and 14 | 172 and 147 |

At 100,000 commits/s, Raft without the state machine's work is now about 4% of the CPU.
