# `restore --dry-run` reported damage while the backup completed or removed a base

**Found by** an independent tester (a model), on backups.

**Symptom.** "manifest.json is missing" for an intact backup, in 31 of 867 runs with slow `stat` calls and frequent bases.

**Cause.** A directory's listing is no snapshot. It had neither the new manifest nor the marker, which was deleted meanwhile.

**Fix.** Before a base counts as damaged, the marker, the manifest and a data file are read, in the order in which a writer's progress cannot hide all evidence.

**Tests.** `TestBaseWhoseListingMissesTheMarkerIsNoDamage`.
