# `restore --to timestamp:N` succeeded without commit N of an abandoned timeline

**Found by** an independent tester (a model), on backups.

**Symptom.** While the backup was stopped, one site was promoted, committed N and failed, and the other site was promoted in its place. The restore printed N, and lacked that commit.

**Cause.** [The earlier fix](restore-timestamp-above-fork.md) required a logged commit only within the least distance of a timeline from its fork. An abandoned timeline lies further above it.

**Fix.** The distance is no longer tested. Every timestamp in the first segment of a timeline must name a logged commit.

**Cost.** A timestamp in that segment that names no commit is refused, and needs a time.

**Tests.** Scenario `restore-timestamp-of-abandoned-timeline`.
