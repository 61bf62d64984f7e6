# `restore --dry-run` passed although the oldest base had lost its manifest

**Found by** an independent tester (a model), on backups.

**Symptom.** The restorable period had shrunk by one base interval, without an error.

**Cause.** A removal began by deleting the manifest, so a base without one counted as half removed if no older base was complete.

**Fix.** A removal first marks the base as unfinished, and any unmarked base without a manifest is damaged.

**Cost.** If an earlier release was interrupted in a removal, or a full store refused the marker, `--dry-run` reports that base until the backup has finished removing it.

**Tests.** Scenario `dry-run-ignores-oldest-manifest`.
