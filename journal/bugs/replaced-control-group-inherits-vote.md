# Initialized and restored control groups inherited their site's vote

**Found by** an independent tester (a model), on the arbiters.

**Symptom.** Five ways to two primaries without an override. Initialized or restored machines started beside the other site, while their predecessors were only cut off.

**Cause.** They answer under their predecessors' IDs. The [earlier](empty-standby-majority-revives-primary.md) [fixes](initialized-machines-vote-for-site.md) went case by case.
A survey took an initialized voter for present, a wholly initialized control group adopted the instance ID from a fourth node, and copies had it on their disks.

**Fix.** `control/copiedvote.go`: a control group keeps the vote only if most of the voters that last held it are in it with their own disks.
Otherwise a standby becomes a new instance. A primary's vote then decides no promotion while its predecessors could get leases elsewhere.

**Failed attempt.** Without an exception, a restore of both sites needed the override. A restored primary now admits a restored standby if no witness can have a vote.

The tester also found two regressions of the earlier fixes. A standby with one replica lost its vote although a survivor outside the control group had the only replica of a shard
(`unreplicated-standby-loses-vote`, [open again](restored-standby-minority-stops-primary.md)). After a restart of the witness, `status` did not say that `node recover` needs the override (`recover-never-enrolls-witness`).

**Cost.** Two fields, at deployment version 5. Without a voting witness, a restored standby stops its primary until `standby suspend --allow-unreported-loss`.
A promotion beside a restored primary waits out the lease. It needs the witness or, without one, a limit that the original has confirmed, or the override.

Two gaps remained, and have their own files: [a restored primary's originals](restored-primary-serves-beside-originals.md), whose fix removed that exception, and [a restored minority](restored-standby-minority-stops-primary.md).

**Tests.** Scenarios `initialized-standby-majority-revives-primary`, `initialized-control-group-adopts-instance`, `initialized-primary-control-group-votes`,
`restored-standby-copies-revive-primary` and `restored-primary-copies-vote`. `sim`: `TestStandbyOnReplacedDisksHasNoVote` and `TestRestoredPrimaryAloneDecidesNoPromotion`, with mutants.
