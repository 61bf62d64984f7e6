# `upgrade finalize` succeeded before the standby had the version

**Found** by an independent tester (a model), on the commit archive and the wait for replicas.

**Symptom.** The link failed just before the command, which printed success. The standby stayed at version 2, was promoted without the wait for replicas, and lost a commit with one disk.

**Cause.** The command ended once the primary's control group had the version.

**Fix.** The primary raises its version and holds the request until the other site's summary confirms it. Otherwise the command fails, and says that a promotion may follow the old rules. With `--force` it succeeds with that warning.

**Rejected.** Applying the rules of version 3 to a promotion at version 2. Until it has the version, a site must be able to return to the previous binary.

**Cost.** One round trip between the sites. The message of a success has changed. A failed command may already have raised the primary's version.

**Tests.** Scenario `finalize-misses-standby`. `failover`: `TestFinalizeSucceedsOnlyAfterStandbyHasConfirmedVersion`.
