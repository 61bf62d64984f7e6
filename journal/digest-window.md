# The digest window

**Problem.** A primary resumed from a memory snapshot, lifted its lag limit, discarded its archive and checkpointed past the standby. It then had no commit digest at the
standby's position. A refill made the sites equal, and removed the standby's commits without an entry. The mirror image had not been listed: after a promotion, that primary lost its own rows below the fork.

| Option | Verdict |
|---|---|
| Fence, or export the differing rows, on every unknown digest | Not built. Each ordinary refill after `standby discard-archive` would stop the site, or report live commits as lost. |
| Compare row versions in the refill | Not built. A row that the primary has since overwritten hides the lost commit. |
| Always replicate a batch's digest before shipping it | Not built. It adds an entry per batch, and a Raft round to the lag. |
| Each replica keeps digests as its checkpoint passes them | Not built. A follower does not know what its leader ships later, so the list has gaps or no bound. |
| **Replicate the shipped digests only while the limit is lifted** | Chosen. |

While the limit is enforced, no checkpoint passes the standby, so nothing is logged, and a commit runs no new code. Once it is lifted, the leader logs the digests from the confirmed cut to the last shipped timestamp.
Only then may checkpoints pass the cut. Each later batch or refill is logged first. A standby position at or above the window's floor either has a digest there, or was shipped by another history.

The window has every commit timestamp, and not only the ends of batches, because a fork can lie within a batch. That costs about 16 bytes per timestamp, in each checkpoint's metadata too.
Above 65,536 of them, it drops what the shard's standby has acknowledged. Under a lifted limit, a batch waits for one Raft round and a tick, and the first request of a refill is declined, which costs 200 ms and a round trip.
None of this was timed.

A digest stays unknown below the floor, which takes a reverted standby disk, and below the fork of `node recover`, which ends the window.
A primary that is restored to before the window's last records takes a standby below its checkpoint for another history, unless its archive has the digest.

**Wrong guess.** The first test of batches in flight found equal digests for different commits. Two test clusters draw the same transaction ID and timestamp, and send no fingerprint.
