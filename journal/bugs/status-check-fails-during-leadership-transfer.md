# `status --check` failed on a healthy site while a leadership moved

**Found by** CI, in `TestReleaseUpgradesUnderLoad`.

**Symptom.** One to two seconds after every restart, the node takes its leaderships back. For 50 to 300 ms the check then reported lagging replicas or an unavailable node, in 3 of 3 polled restarts.

**Cause.** A new leader counts no follower as current until it has heard from it, and the command judged one sample.

**Fix.** If a change of leader could explain all problems, `--check` asks again for up to a second. Six polled restarts then showed no failure. Counting unheard followers as current was rejected, because operators stop the next node on that answer.

**Cost.** A check that fails for such a problem takes a second longer.

**Tests.** `TestStatusCheckPassesDuringLeadershipTransfer` and `TestStatusCheckFailsWhileReplicaLags`.
