# A copy of a single site serves beside its original

**Open.** Found by an independent tester (a model), on [copies of a primary](restored-primary-serves-beside-originals.md).

**Symptom.** A deployment has no standby and no witness. A copy of its disks starts with `--restored` on other machines while the originals run. Both acknowledge writes without an override.

**What it breaks.** P4, and the manual's rule that a restored primary serves only after its originals have been deposed. Neither excepts a single site.

**Cause.** Rule A10 deposes the originals through the other arbiters, and a single site has none. `maybeWaiveRestoreWithoutStandby` accepts its restored disks once every shard has a leader.

**Why no protocol can decide it.**

1. In run A, the machines are destroyed, and their copies start. In run B, the originals run behind a partition.
2. The copies have the same disks and receive the same messages in both runs, so they serve in A only if they serve in B.
3. The originals receive the same messages in B as in a run without copies, so they cannot stop either.

**Rejected.** The copies could refuse in both runs, until `standby suspend --allow-unreported-loss` states that the originals are stopped. That was not built.
Every restore of a single site, and every move of its directories with `cp`, would then need that command, which the manual of 4ec7aff2 does not ask for.

**Tests.** The scenario `single-site-copy-serves-beside-original` is an expected failure.
