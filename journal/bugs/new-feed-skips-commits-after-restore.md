# A feed that started during an outage skipped the commits that followed a restore

**Found by** an independent tester (a model), on the fixes to the clients and feeds.

**Symptom.** All three clients skipped 5 of 5 commits without an error. The feed also refused a position that it had delivered just before the restore's new timeline.

**Cause.** The restored site issued lower timestamps than the client's last epoch, and the node lowered the start only to its present. Positions between the restored history's end and the new timeline's start carried the old timeline's ID.

**Fix.** Such a start is lowered to the start of any later continuation. A feed labels every position above the restored history with the continuation.

**Tests.** Scenario `new-feed-skips-commits-after-restore`. `feed`: `TestUpperBoundStartsBeforeLaterContinuation` and `TestReadPointAboveRestoreIsRefused`.
