# `node recover` named no way out when a shard's only replica had returned empty

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** The command timed out and referred to `status`, which referred to the command. Only a promotion of the standby could help.

**Cause.** A shard counts as destroyed only if all of its nodes are in `--lost`.

**Fix.** The timeout names the shards that have no leader although every node answers, and the promotion. The command does not refuse beforehand, because a node that has just started also reports no replica.

**Tests.** Scenario `recover-ignores-emptied-only-replica`.
