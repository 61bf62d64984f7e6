# A promoted standby trusted tombstones that its primary had swept

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** After two failovers among three sites, `changed_since_fork` was false for a deleted key, and `apply --all` recreated its row.

**Cause.** A standby copies a timeline's tombstone state only when it enters the timeline. The primary ended the recording in its own state.

**Fix.** From deployment version 5, the primary writes a row before it ends a recording, and waits until the standby has it. Forks below its version count as unrecorded. For older timelines, a promoted standby ends the recording, unless the primary of a switchover confirms it.

**Rejected.** Doing the latter for all timelines would make every pending insert need `--overwrite` after a second failover, which disables the other checks too.

**Cost.** One row, and one more read per apply.

**Test.** `reconcile`: `TestEndOfRecordingOverridesInheritedState`. `failover`: `TestPromotedStandbyKeepsOnlyProvenRecordings`.
