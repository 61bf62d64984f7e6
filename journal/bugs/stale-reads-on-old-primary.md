# An old primary that had not heard of a promotion served stale reads without a time limit.

- **Found by** a developer (a model), and listed as an exception in the guarantees. An independent tester (a model) showed it on processes.
- **Cause:** the lag limit stopped only the writes of a cut-off primary, and a promotion waited for nothing.

## Fix

A read lease of one lag limit, from deployment version 3.

- The primary's control leader sends its newest epoch to every standby node. A grant repeats it, and the leader publishes it. A gateway counts from when it sent the fetch of
  an epoch at or below that one, so it compares no clocks and inherits no delay.
- A gateway compares the lease with a call's arrival. A call that arrived in time is concurrent with the new primary's first commit, however long the process then pauses. The bypass has the same expiry.
- Only a node that every promotion involves grants: the control leader after confirming its term, the holder of a shard's only replica, or one of two control replicas.
- A promoted site refuses writes until the primary's announced limit, 1% and 500 ms have passed since the last grant. The remaining time is replicated, and a restart repeats it. A fence of the old primary ends it.
- A gateway can miss that a lifted limit has returned. It therefore uses no epoch from a sequencer that requires a lease until it does too, and then fails the calls that it admitted meanwhile.

## Rejected

| Option | Why not |
|---|---|
| Stop reads at the measured lag | A slow shard, a refill or one dead standby node would stop them, although the standby answers. |
| Grants from the control leader only | A standby of two machines has no leader while either is down. |
| Grants from any standby node | A node that is cut off from its site would renew the lease after the others' promotion. |
| A wait from the start of the control leadership | Every promotion raises the term, so each would wait in full, even for a primary that died long ago. |

## Cost

New reads stop one lag limit into an outage of the whole standby or the link, until `standby suspend`. A promotion within one lag limit of the primary's last contact,
or of a standby node's start, delays writes by the rest. P4 across a promotion assumes monotonic clocks that keep running, at rates within 1%. `allow_stale_reads` restores the former behavior.
Each standby node gets ten more messages a second.

## Under a lifted limit

A primary whose limit is lifted, by an operator or by `auto_suspend_delay`, must serve while its standby is dead. Take run A, in which the standby stops at time t, and run B, in which the link is cut at t and the standby is promoted.
The primary receives the same messages in both, so it answers in B whatever it answers in A, reads and writes alike. The standby cannot wait that out, because the answers never end.
Only a third voter can tell A from B, so from version 4 [the witness](../arbiter.md) grants leases under a lifted limit, and without one such a promotion is refused (`TestIsolatedPrimaryWithLiftedLimitServesNoStaleRead`).

The lease binds only the attached standby. A site that `standby attach` has replaced, and that an operator promotes anyway, is a third site to the primary.

## Tests

The scenario `unfenced-primary-serves-stale-reads`, `lease_test.go` in `gateway`, `sim` and `acceptance`, and the mutants P4. The simulator and the acceptance checker check every run for an answer of a replaced primary.
The lease hides a replaced primary from commands, so the scenarios `list-from-replaced-primary` and `verify-across-timelines` also run with the limit lifted, as `backup-stays-on-old-primary` does.
