# One arbiter record

## The problem

Three known issues had one cause: a site acted alone on what it knew. An override or `auto_suspend_delay` lifted the lag limit
while the other site was promoted, and a primary with a lifted limit needed no lease, so no promotion could wait it out.
Announcements made the loss window honest afterwards, but prevented nothing.

Two sites cannot fix that. A site receives the same messages whether the other one is dead, or cut off and serving. It takes a third
voter, or an operator's statement.

## Options

| Option | Result |
|---|---|
| A compare-and-swap register in the third location only | Its loss would block every suspension and promotion, and an old copy of it permits two primaries. |
| Raft or Paxos among the three | Ballots and a second round trip serve many proposers. Here there are two, and each is itself a replicated voter. |
| The highest term wins, without a comparison | A refused promotion would still depose the primary later, and nothing decides a handover. |
| **One vote per site and generation, and the first other acceptance decides** | Chosen. The sites' summaries already carry replicated state, so only the witness needs new messages. |

For the witness's disk:

| Option | Result |
|---|---|
| An instance ID on the disk | It detects an empty disk and not an old one. `BROKEN_WITNESS_TRUSTS_DISK` shows two primaries. |
| A started witness abstains until both sites have contacted it | A vote of its previous process can still be in flight. |
| **The record names the witness's process** | Chosen. A restart, a replacement and an addition are one step, and the disk only speeds up refusals. |

**The price:** a witness that crashes while a site is down needs the override. If any two arbiters decide, no protocol avoids that [after a long outage](proof-review.md). In run A the standby is dead and the witness
reboots. In run B the primary is cut off, the standby and the witness decide a promotion, and the witness returns with its earlier disk.
The primary and the witness have the same disks and messages in both, so they must wait in A too.

An orderly stop escapes that proof, because the process can write what no earlier disk has: a **seal** with its session, after its last vote. A sealed disk with the primary's record
shows that the enrolled process has accepted no claim, so the primary enrolls the next one alone. Two limits keep a copy of that disk harmless:

- Only the primary may do so. If both sites could, each would enroll a process from one copy.
- It must have run since its last lease. Otherwise the standby may have had a true override while both were stopped.

The review's other sketch, a second confirmation after the lease wait, would cover only crashes of under 3 s, and was not built.

For a lifted limit without a witness, the gateways could have stayed exempt from the lease. Instead the control leader grants it to itself, which
leaves one check in the gateways. It does so only while a process from before the last decision or grant runs. The leadership's continuity was the first guess,
but two elections in a row would then have stopped a healthy site.

Grants are not numbered to detect a primary that resumes from memory. Reordered requests would fence healthy ones, and the lease bounds that case.

A restored or re-formed site has lost or copied its vote, so it is no arbiter like the others: see [the restored primary](bugs/restored-primary-votes-twice.md) and [the recovered site](bugs/recovered-site-votes-twice.md).

## What the model found

`internal/site/arbiter/arbiter.pml` also has [automatic failover](automatic-failover.md). Each of these designs looked right, and spin refuted it.

| Wrong guess | Counterexample | Rule |
|---|---|---|
| A lease request needs only the record. | The standby accepts the witness's removal and is promoted alone. That witness still grants. | The request has the proposal, and the witness grants only if it has accepted it. |
| The override may drop a witness that answers and is not enrolled. | The standby had voted for its enrollment before it stopped. | The override then only enrolls it. |
| The override may enroll it and decide in one step. | The witness accepts the standby's claim for the same generation. | The witness votes on the change itself. |
| When two proposals meet, the standby can yield, to a record that outranks both. | That third record also outranks what the primary and the witness decide next. | The lower proposal yields, unchanged, so a claim prevails. |
| The witness can vote on its own removal. | One site learns of the removal and decides alone. The other one has yielded, and decides with the witness. | Only the other site votes on a change of the witness. |

The simulator found one more: feeds took a lease as proof that no other primary exists, which a self-granted one is not.

With two successive decisions, one restart of the witness and any number of restarts of the sites, the complete search takes 52 million states, and took 6 minutes on a busy machine.
It finds a violation in each of its broken variants.

The model has no clocks, treats a site as one process, and reverts no site's disks. The simulator and the checks of started nodes cover those.

## Abandoned claims

An independent tester (a model) found what the model had assumed away: its override required that no arbiter held a later claim, and it had no notion of a command's age.

| Trigger | Effect | Rule |
|---|---|---|
| The standby stops or is cut off during `promote`, and the operator lets the primary go on. | On its return, the stored procedure replaced that primary, and lost commits outside the reported window. | The promotion fails first. Its claim stays a vote, so the primary may be fenced for a moment, until the standby [reinstates it](bugs/failed-promotion-fences-primary.md). |
| The witness accepts the claim and stops too. The primary uses a true override. | Starting the witness fenced the primary. So did a disk from before both sites were initialized again. | Sites ignore that record, and a witness process drops it at its first enrollment. |
| The standby has learned of such a claim. | A later `promote` needed no second arbiter. | A stored claim needs a confirmation. |

Letting an override outrank all unused claims by its term was rejected. After a suspension and a promotion that both had the override, the old primary's record would outrank the new one's.

## Cost

Nothing is added to a commit. A suspension takes one round trip, as before. With a witness a switchover takes one more, and a promotion waits at most 3.025 s for the lease.
A 2 s lease would leave little room for a control election and a slow epoch fetch, and 3 s too little for a first write within 4 s.

Notices stay, because they tell a standby whether it may decide alone. So does the command's relay of a vote, without which a standby of two machines
would need the override for each reboot. Announcements remain only for deployment version 3.
