# What may delete a log or a base

**Problem.** A paused learner handled the appends of terms 3 and 4 in one batch. Its acknowledgment for term 3 was completed after the
write, when the entry had term 4. The old leader took that for a divergence, and the learner deleted its log and base.

Ignoring an acknowledged term above the leader's own is not enough: the new leader may overwrite the entry with one of term 2.
Obeying only orders of the current term is wrong too: a diverged replica that has skipped terms would never be rebuilt.
So a follower sends no acknowledgment for a past term, and each order names evidence that its recipient checks.

| Path | Evidence | Finding |
|---|---|---|
| Rebuild after an acknowledgment | The leader lacks the entry | False, as above. The recipient must now have applied that entry. |
| Rebuild after a join request | The same | True when sent, because the leader has committed in a later term. A snapshot could make it stale; the same check covers that. |
| Rebuild of a rival leader | It leads a separate group | Stale if the rival has rejoined since. The order now expires with the rival's term, unless both led in one term. |
| Removal | No member, and not in the placement | Already checked against the term and the log's end |
| The whole log is set aside | A sector with one of two matching trailer fields | False for a blank sector, for one seed and one segment number in 2^32. A blank sector is now unwritten. |
| A shard's log is dropped at startup | A read fails its checksum, or the log starts after the base | Read from the disk itself. The base is kept. A primary keeps the log if the placement or the voters of its base name no other node. |
| The log is reset to a snapshot | The log lacks the snapshot's last entry | Raft's own rule |

A majority that was rolled back without a trace could also repeat a term, after which no comparison finds the divergence. Every voter that
starts without a leader now skips terms; before, only suspect disks and standbys did.

## One state machine

These rules, the startup check and quorum recovery were spread over `multiraft.Replica`, and only whole groups could test them. They are now
`recovery.Machine`, with datadriven scripts. `Replica` went from 114 methods to 67.

To show that nothing changed, 200 simulator seeds (120 plain, 60 with standby disk losses, 20 with overloads) ran before and after. The digests of
all messages and their times were equal. For that run each node had a random source of its own, and the old code lost one unused random draw.
