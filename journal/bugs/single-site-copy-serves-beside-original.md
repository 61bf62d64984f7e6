# A copy of a single site served beside its original

Found by an independent tester (a model), on [copies of a primary](restored-primary-serves-beside-originals.md).

**Symptom.** A deployment had no standby and no witness. A copy of its disks started with `--restored` on other machines while the originals ran. Both acknowledged writes without an override, which breaks P4.

**Cause.** Rule A10 deposes the originals through the other arbiters, and a single site has none. `maybeWaiveRestoreWithoutStandby` accepted its restored disks once every shard had a leader.

**Why no protocol can decide it.**

1. In run A, the machines are destroyed, and their copies start. In run B, the originals run behind a partition.
2. The copies have the same disks and receive the same messages in both runs, so they serve in A only if they serve in B.
3. The originals receive the same messages in B as in a run without copies, so they cannot stop either.

**Fix.** The copies refuse in both runs. While a group of a single site depends on restored disks, `requireWaivableRestore` refuses the automatic waiver, a plain `standby suspend` and `standby attach`.
`standby suspend --allow-unreported-loss` states that the originals are stopped. `status` and the refusals name it. A restored minority is still checked by its peers.

**A second bug.** The command sends that flag only after a refusal that asks for it. The refusal of disks from before `standby attach` advised the flag as a plain error, so the flag could not end it. It is now an `OverrideError`.

**Cost.** A single site serves nothing after the restore of a majority until that command. Directories that `cp` has moved count as restored, and so does a reverted majority that the observers have noticed.

**Not covered.** Like A10, the rule applies from deployment version 5: an earlier control leader would waive the check, and a migration from copied directories needs no new step. So a copy from before `upgrade finalize` serves as it did in 4ec7aff2.

**Changed tests.** `undo-revives-lost-row` and the control run of `restored-site-splits-without-standby` pass the override, in `lib/disk_snapshots.sh`. The simulator's operator passes it in `sim/singlesiterestore.go`, and fails a run that advises it for a minority.

**Tests.** The scenario `single-site-copy-serves-beside-original`, and `TestRestoredSingleSiteNeedsOverride`, with a mutant.
