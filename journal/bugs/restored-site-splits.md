# Disk copies of different ages left a partial transaction, and reads missed commits

**Found by** a model, as the remainder of [a tester's find](restored-shard-splits-without-standby.md).

**Symptom.** All disks of a site were restored from copies with a commit of 64 rows between them. The site served 51 of the rows. A standby that was behind all copies did not prevent that.
Reads could also get timestamps below the commit.

**Cause.** Each shard was compared only with the standby, never with the other shards, and its new leader closed the timestamps that it had lost. The sequencer continued from the control group's older copy.

**Fix.** Rule H10. Incarnations record where each restored log ended, and the shards compare a checksum of the cross-shard commits above the lowest end. The automatic waiver, the standby's check, `standby suspend`,
`standby attach` and the promotion of a fenced primary all need a match. The rollback of `node recover` goes back to that end. The sequencer skips the shards' epochs before the site serves.

**Rejected designs.** Comparing only timestamps would refuse whole copies of a site that was stopped under load. An automatic rollback is impossible once the newer copy has checkpointed, and would make the restore irreversible.

**Cost.** Restored disks need a leader of every shard and one more round of reports, now also in a site without a standby whose shards share all nodes. Checkpoints stop meanwhile. If tables have commits that are
newer than the oldest copy, the site needs `--allow-partial-transactions` even if none of them is cross-shard. Below deployment version 3 nothing is compared.

**Tests.** `restored-site-splits-without-standby` and `restored-site-splits-ahead-of-standby`. Only `TestWhollyRestoredSiteIsWaivedOnlyIfItsShardsMatch` and `TestRecoveryOfRestoredSiteGoesBackToTheOldestCopy` cover the promotion, the recovery and shared nodes.
