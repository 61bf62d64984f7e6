# Standby reads of all three clients went back in time after a restore

**Found by** an independent tester (a model), on the fixes to the clients and feeds.

**Symptom.** One client read `paid` and then `open`, although the guide promises one `ErrHistoryDiverged` in between.

**Cause.** A client keeps its floor per timeline, and a noticed restore starts a new one.

**Fix.** The first standby read on a timeline also asks for the previous timeline's floor, which [a node now refuses](read-point-survives-restore.md) if a restore may have lost it.

**Cost.** One more round trip after each change of timeline.

**Tests.** Scenario `standby-read-goes-back-after-restore`.
