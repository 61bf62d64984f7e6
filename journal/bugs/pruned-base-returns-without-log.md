# A pruned base returned without its log after a power failure

**Found by** an independent tester (a model), on power failures.

**Symptom.** A continuous backup on Btrfs pruned a base, stored another segment and lost power. `restore --dry-run` then called the backup damaged.

**Cause.** Deletions were never synced. The next segment synced only the log's directory, which reversed the order that `Prune` relies on.

**Fix.** The directory store syncs each deletion.

**Cost.** One sync of a directory per deleted object.

**Test.** The scenario `pruned-base-returns-without-log`.
