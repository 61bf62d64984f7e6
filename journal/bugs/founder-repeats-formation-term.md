# A standby shard never got a leader after a restore of all disks

**Found by** the simulator: `TestStandbyDiskLosses`, after data probes had changed its random sequence.

**Symptom.** All four disks of the standby were restored from backups of different ages. One shard had no leader 40 s later, and the cut stood still.

**Cause.** The restored site state still named the founder of a formation that had long been running. That replica was the best survivor again, and requested a formation with the recorded term. The control group records only a higher one.

**Fix.** A founder takes the recorded term only while it has applied no entry of it.

**Test.** `TestFounderReusesFormationTermOnlyOnce` in `recovery`.
