# A site with new disks voted in place of one that was only cut off

**Found by** an independent tester (a model), on the two sites.

**Symptom.** During a partition, an empty machine started with the node ID and address of the other site. As a standby, it granted leases to a replaced primary. As an initialized primary, it voted for the standby's promotion. Both sites acknowledged writes, without an override.

**Cause.** A site attached any new instance on a member's ID, and counted its votes and leases at once, although the record named its predecessor.

**Fix.** They count only while the record names both instances (A8). A new standby enters the record through the witness, a primary that decides alone, or the override. `status` advises that, and `switchover` and changes of the witness wait for it.

**Cost.** Without a voting witness, a primary whose standby has lost all of its disks stops until `standby suspend --allow-unreported-loss`. Promoting beside an initialized primary needs the witness or the flag, unless there is no witness and the record keeps the limit. That exception had [another bug](initialized-primary-votes-after-unseen-suspension.md). The model has no new instances.

**Tests.** `sim`: `TestNewStandbyInstanceNeedsOverride` and `TestInitializedPrimaryHasNoVote`, each with a mutant, and `TestWitnessAdmitsNewStandbyInstance`. In the sweeps, an operator follows the advice of `status`.
