# A timeline started below its parent, and `apply --all` reversed a key's order

**Found by** an independent tester (a model), on repeated failovers.

**Symptom.** A standby that had received nothing of two timelines was restarted and promoted. Its commits had lower timestamps than its parent's, so the older of two lost writes was applied last.

**Cause.** The other site's epoch ceiling was only in the control leader's memory.

**Fix.** Each timeline records its first epoch, and starts above those of its ancestors and their continuations.
Reading showed a second way to the same result: an abandoned timeline was ordered just above the fork, and so before a parent that began above that fork. The rejoining site now keeps that parent, and the chunks record its first epoch.

**Rejected.** Storing the ceiling in `epoch_floor` when it arrives would make a fenced primary jump to its successor's epochs.

**Cost.** One field per timeline. A timeline that 4ec7aff2 has started has none, so only the ceiling in memory covers it.

**Tests.** `TestTimelineStartsAboveAncestorsWithoutTimestamps`, `TestRejoinKeepsParentThatBeginsAboveTheFork` and `TestAbandonedTimelineFollowsParentAboveTheFork`.
