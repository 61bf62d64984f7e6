# After `node recover`, an acknowledged commit has an entry with an unknown outcome

**Found by** one run of `TestPromisesAcrossNodeRecovery` on a busy machine. **Open.**

**Symptom.** P8 failed for a commit that was acknowledged less than 0.1 s before two of three disks were wiped. It had an entry with an unknown outcome, which the suite hid from its checker.
That run's history was not kept, so its cause is inferred from the times. The simulator shows the same state.

**Cause.** The survivor has the vote above its commit index. Its disk is then the same in two histories:

1. The leader has synced the vote, received the survivor's acknowledgment, and answered the client.
2. The leader has sent the vote and crashed before its own sync. The other two replicas have then aborted the transaction, and told the client so (`TestRecoveryDistrustsUncommittedEntriesOfFollower`).

The standby has neither outcome yet, and the other disks are gone. A complete entry would let `apply` write an aborted transaction in the second history, so no rule of the recovery can do better.

**Changes of the commit path.** None was built, because none removes the case.

| Option | Verdict |
|---|---|
| The leader syncs before it sends | Excludes the second history for a follower of three voters, but not of five, and not for a surviving leader that has restarted. Every commit would wait for two syncs in a row |
| Acknowledge once a majority has synced the commit index | The survivor can be outside that majority |
| Acknowledge once all replicas have | One dead node would stop all commits |

**The suite's check.** Its first version accepted such an entry for any commit that was acknowledged within 1 s of the fault, which did not establish the cause.
The suite now copies the survivor's log before `node recover`. It accepts the entry only if that log has a vote of the transaction above the commit index.
The entry must still have all of the writes, must not be applied, and the commit index may not lag by over 1 s. After `rejoin --lost`, no acknowledged commit may have such an entry.

**Tests.** `sim`: the expected failure `TestAcknowledgedCommitWithoutCommitIndexHasCompleteEntry`. Four cases of `TestDoctoredHistoriesFail`.
