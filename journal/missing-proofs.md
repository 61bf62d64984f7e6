# A missing proof never counts as equality

**Problem.** Three open bugs had one cause. A digest that could not be computed passed as equal, the cut took 64 valid streams for one history,
and a feed named a fork without checking its token. The first two need a primary that [resumes from a memory snapshot](bugs/memory-snapshot-repeats-incarnation.md).

## An unknown digest

Fencing on every unknown digest would stop healthy sites, because each refill had one. So the first step was to make digests known.

| Where it was unknown | Now |
|---|---|
| Below the primary's checkpoint | Each record of the commit archive has the digest at its end, and the terms of the commits that it leaves out. A lookup reads one segment. |
| On an old primary whose tables have passed the fork | The same lookup in its own archive. This mirror image of the bug had not been listed. |
| After a refill or a rollback | Both keep the digest at their timestamp. |
| Below a fork | A new primary continues the digest, where it had drawn a new seed. |

It stays unknown for a restored standby disk below the primary's checkpoint, after `standby discard-archive`, and for some positions from before deployment version 4.
The standby then logs no batch, and its refill compares range digests. That reads both copies, but moves only the ranges that differ.

I considered a list of the batch ends in flight in the shard's checkpoint, which needs no disk read. A follower's checkpoint can pass batches that it has not heard of, so the list would have had gaps.

## The cut

| Option | Verdict |
|---|---|
| The standby sums a checksum of cross-shard commits | Not built. It proves atomicity, but not a prefix: a cut could have a commit without an earlier one of another shard. |
| The primary checks the acknowledgments, and names the cut | Not built. It adds a round trip of 120 ms to the lag. |
| Digests in the shard reports and the cross-site heartbeat | Not built. A primary forwards reports every 50 ms, and faster reports of 1,024 shards would load the sequencer. |
| One sum of all digests at a common timestamp | Not built. It has a constant size, but each site needs a round to agree on the timestamp. |
| **A vector with one digest per shard** | Chosen. |

A vector has only one timestamp, the lowest end of any stream. Equal digests at two positions mean equal commits up to the lower one, so a standby shard matches
if it has had the digest at any batch end from that timestamp on. The positions reach the control leaders in their own message of about 18 bytes per shard.
The vector crosses the link while the standby syncs the batches.

Reading the result showed three more gaps. Each has a test that fails without its rule.

- The first installed refill ends the old cut. The proof of the round is therefore replicated first.
- A resumed primary took the standby's cut as the confirmation of its own commits. The standby now returns the hash of the matched vector.
- A standby shard that lost its disk was filled up to a cut that had been proven for the lost disk. If the primary has not confirmed that cut, all shards first answer a challenge.

A primary without a leader in some shard sends no vector, so a standby that is catching up then stays at its cut.

### Cost

In the simulator, with 60 ms each way, 6 + 3 nodes and 8 s per seed, the time from the receipt on all shards to the cut was:

| Shards | Seeds | Version 3: p50, p99 in ms | Version 4 | Vectors on the link |
|---|---|---|---|---|
| 64 | 3 | 1-2, 18-23 | 1, 25-31 | 110 kB/s |
| 1,024 | 1 | 1, 21 | 7, 45 | 630 kB/s, at one vector per 33 ms |

The simulator stalls an actor for up to 30 ms at random, which sets these p99s. The whole lag's p99 depends on single events there:
203, 244 and 297 ms against 232, 275 and 326 with 64 shards, and 192, 230 and 283 against 210, 217 and 736 with 1,024. The table's seed is the one with 736.

`plimsoll bench --rate 2000 --scale 0.002 --duration 15s` on four shared cores of a machine with a load of 120, alternately and verified:

| Binary | Lag p50 in ms | p99 |
|---|---|---|
| Before e6835e05 | 185, 187, 167 | 293, 362, 259 |
| e6835e05 | 182, 184, 181 | 276, 322, 334 |

Both miss 250 ms under that load, and no difference shows. A quiet machine and the peak rate have not been measured.

## The feed's fork

`Error.Fork` is set only if the token's proof holds at the fork. It is therefore zero after an ordinary promotion too, if a shard's leader changed between the fork and the token.
Only a consumer of unconfirmed commits, or one under a lifted lag limit, gets there, and each of its earlier tokens is still checked exactly.
A second proof in the token would keep `Fork` in that case. Released Go clients decode tokens, so it needed a new format and a request flag, which [came later](bugs/promotion-reports-no-fork.md).

## Other comparisons

| Absent value | Result |
|---|---|
| A batch's or an acknowledgment's fencing token, a staged refill's timestamp, a history without incarnations | They passed for the first release, and went with deployment versions 1 and 2. |
| The sender of a cross-site heartbeat, and the timeline of its details | They passed for earlier releases. Removed. |
| A returning replica's proof that the confirmed cut is of its history | It deleted its archive up to the cut of a rolled-back majority, and then exported only rows. It now needs its history lease. |
| A fingerprint, a restored shard's report, a replica's digest in `verify` | None passed. |
| The digest of the preceding segment in a backup of 148423d | Kept, because those backups must open. The deployment and the chain are compared. |
| The proof of a feed that starts at a read point, or in commits from deployment version 1 | Kept. Such a position has only its timeline. |

## What no protocol can fix: a memory resume

**Claim.** A primary that answers reads without a message from outside its site cannot avoid a stale answer after a resume.

Assume that a snapshot saves the memory, disks and monotonic clocks of all of the primary's machines, and that its wall clocks are restored too or may be wrong.

1. In run A, the primary is in state S, receives a read, and answers it with no message from outside the site in between. Such a run exists, unless every read waits for a round trip to another location.
2. In run B, a snapshot is taken in state S. The primary commits a write of that key, or the standby is promoted and commits one. The primary is then resumed in state S, and receives the same read.
3. In both runs the state, the clocks and the inputs from S to the answer are equal, and equal random numbers are possible. So the answer can be the same, and in run B it is stale.

The argument also holds for the acknowledgment of a write. The only way out is a round trip to the standby or the witness in every request, which is synchronous replication.
A commit between the snapshot and the resume that never left the site is on no disk, so nothing can export it either.

**Default.** The resumed primary serves for what remains of its lease. If the standby was promoted, it gets no other, and fences itself at the first contact.
Otherwise the first acknowledgment of a shard that differs fences it, and until then no cut has or confirms any of its commits.
A primary that has lifted its limit without a witness needs no lease, and serves until the sites meet.
`TestResumedPrimaryServesAtMostItsRemainingLease` and its neighbors show this. They run one seed twice, and give the second run the standby's disks from the first.

Three further ideas fail on the same two runs. The [recent fetch](bugs/paused-node-reads-lost-row.md) that each call needs is answered by the resumed sequencer. A shorter lease only shortens the stale period, because a snapshot can directly follow a grant.
Comparing the wall clock with the monotonic one, or reading a hypervisor's generation ID, needs an input that the claim's runs lack: it would notice some resumes, and only after the host has updated it.

Numbered lease grants would detect a resume even if no shard differs. Nothing is wrong in that case, and reordered grants would fence a healthy primary.

**After `standby discard-archive`** a resume could go unnoticed. Let the standby have a `Put` of key K, and let the primary's tables have passed it and lack K.
Either the primary has deleted K since, or it was resumed and never had that commit. Without the archive it has no record that tells the two apart. An export would report a live commit
as lost in the first case, and no export loses it in the second. The default is no export, and a refill that makes the sites equal.
The resumed leader itself still notices a position that it has never shipped, so this also needs a change of leader, or a resume within about a second of the snapshot.
I first took that for impossible. But the batches in flight are bounded, so their digests could be replicated and kept without the archive. The [digest window](digest-window.md) now does that.
