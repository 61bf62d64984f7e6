# A standby that had lost a shard's majority could not be promoted once the primary was gone

**Found by** a reviewer (a model), in the journal of the acceptance test, and then shown on processes.

**Symptom.** The primary was killed, and two of the standby's three disks were wiped. The survivor had every commit, but no group got a leader, even after `node recover --force`.

**Cause.** A standby re-forms a group by itself only with a term from the primary. Without `--lost`, `node recover` sent its order to no standby node. A survivor that was behind the cut was refused in any case.

**Fix.** The command addresses the standby if no primary replies. The order also abandons the cut until that advances again: each shard holds a prefix of the primary's commits, so the promotion forks at the lowest
received timestamp, with an open loss window. The other shards export what they have above it.

**What remains impossible.** Tables hold only each row's latest value. Once another shard's checkpoint has passed the end of the survivor's log, no timestamp is common to all shards, and the promotion is refused.
A survivor that was current has no such limit.

**Cost.** Reads and feeds on the standby may have returned commits between the fork and the abandoned cut. The nodes keep the order in memory, so it has to be repeated after they restart.

**Tests.** Scenario `standby-minority-blocks-promotion`, `TestStandbyMinorityBehindTheCutIsNotPromoted` and `TestStandbyMinorityBehindCheckpointIsNotPromoted`. The remainder is the expected failure `TestStandbyMinorityBehindCheckpointCanBePromoted`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so such a standby is promoted only once its primary has checked it. Otherwise `site detach` continues it.

**Why the remainder has no safe fix.** Let the survivor's log end at S, and another shard's tables be at C, above S. The commits of the survivor's shard between S and C were only on the wiped disks and the primary.

| Option | Objection |
|---|---|
| Fork at C | Cross-shard transactions between S and C would be partial, and confirmed commits would be missing without an export. |
| Fork at S | The other shard's tables no longer have its rows as of S. The fork would also lie below a confirmed cut, which feeds have delivered (H7). |
| Keep every checkpoint below the slowest replica | One dead standby node would stop all checkpoints, until memory ends the standby's progress. The fork would still violate H7. |

`site detach` continues such a site as a new deployment. `TestStandbyMinorityBehindCheckpointIsNotPromoted` requires the refusal on the same script, so the expected failure cannot pass beside it.
