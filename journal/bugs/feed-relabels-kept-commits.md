# After a restore, the feed names the new timeline for the last kept commits

**Found by** an independent tester (a model), with a recorded history.

**Symptom.** The commits of the last 20 to 40 ms before a restore had the old timeline in their `Result`, and the continuation in the feed. No row was lost, repeated or reordered.

**Cause.** The comments promised the timeline that had issued a timestamp. Above the lowest resolved timestamp of the restored shards, the two histories may differ, so a position there belongs to the continuation.

**Fix.** Only the comments changed. With the old timeline, such a position would be refused as lost when a consumer resumes from it, or could not be told from one of the lost history.

**Tests.** None is new. `read-point-survives-restore` requires that refusal.
