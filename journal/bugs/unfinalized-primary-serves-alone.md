# A primary at deployment version 3 serves beside the promoted standby

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** All nodes ran the new binary under `standby suspend`, and the primary lost power before the finalization. The standby was finalized and promoted as the manual said.
The old primary booted before its link did, returned overwritten values and accepted writes.

**Cause.** Version 3 has no arbiter record, so a primary with a lifted limit needs no lease. The finalization that the promotion required changed only the standby.

**Fix.** No node runs below version 4. Older deployments are migrated, and the refusals before a finalization are gone with the other version 3 branches. Reading a stored 3 as 4 was not enough:

- A primary without a record now needs a lease, and its first record names no continuous process. Otherwise it would grant its own leases again.
- A disk without a start count waits for its observers if it has run. Otherwise a snapshot from before the migration would pass for a new disk.
- A new site still uses no record until it serves or hears from a site that does. Version 3 had implied that.

**Cost.** cf0baf1d has no rolling upgrade except through 4ec7aff2. A migrated site that starts alone needs the override, and a standby shard without a commit digest compares all rows.

**Tests.** `TestMigratedPrimaryWithLiftedLimitIsNotAlone`, `TestMigratedSiteWithLiftedLimitNeedsLease` and `TestSnapshotFromBeforeVersion4IsNoticed`, each with a mutant.
The scenario `migrated-primary-serves-alone` does not reach the lease rule, as an independent tester (a model) found: its old primary still answers that it is starting. Only the first two tests cover that rule.
The scenario `unfinalized-primary-serves-alone` covers the same steps from version 4 to 5.
