# `WaitForStandby` did not report a lost commit until the old primary had rejoined

**Found by** an independent tester (a model), on clients.

**Symptom.** It returned `ErrUnavailable` after 31 s, instead of `ErrSnapshotExpired`.

**Cause.** Only a standby was asked, and the new timeline has none until the rejoin.

**Fix.** While there is no standby and the commit's timeline is superseded, the client asks the primary, which knows the fork. A commit that has survived still waits for a standby.

**Cost.** None.

**Tests.** Scenario `wait-for-standby-after-promotion`.
