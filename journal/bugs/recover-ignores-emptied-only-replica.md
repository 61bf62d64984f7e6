# `node recover` named no way out when a shard's only replica had returned empty

**Found by** two independent testers (models), on the operator's tools and with a recorded history.

**Symptom.** The command timed out and referred to `status`, which referred to the command. Only a promotion of the standby could help. If other shards needed a recovery, the command also fenced the site.

**Cause.** A shard counts as destroyed only if all of its nodes are in `--lost`.

**Fix.** The command asks every survivor for its replicas, and refuses before any change if those of a shard stay empty for 5 s. A first fix only named the promotion after the timeout, which still fenced the site.
The second took a replica without a timestamp for an empty one, and so refused a voter that had died just after `init`, as a third tester showed. Replicas now report that they have no log.

**Tests.** Scenario `recover-ignores-emptied-only-replica`.
