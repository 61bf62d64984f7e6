# Read points of an abandoned timeline never expired

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** After both sites had been promoted in turn without a rejoin, `WaitForStandby`, a snapshot and a running `View` of the first promotion's timeline ended with `ErrUnavailable`. The caller never learned that its commit was lost.

**Cause.** Both sites answered `WRONG_SITE` for any timeline that was no ancestor, and the clients asked the primary only about timelines with a known descendant.

**Fix.** The primary answers `SNAPSHOT_EXPIRED`, also for a standby's read point, once it has [proved that it is current](old-primary-reports-permanent.md). A standby cannot tell an abandoned timeline from a later one, so all three clients then ask the primary.

**Cost.** An old primary that still has its lease takes 2 s to refuse a read point of the new one.

**Tests.** `conformance`: `TestTimelines/Siblings`. `sim`: `TestSiblingTimelines`. `gateway`: `TestFinalErrorNeedsGrantAfterArrival`.
