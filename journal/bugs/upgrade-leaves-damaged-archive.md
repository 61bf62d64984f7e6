# A base that 148423d had left unfinished was reported as damage

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** After the upgrade, `restore --dry-run` failed on an intact continuous backup. This was a regression.

**Cause.** Data files without a manifest and without the `unfinished` marker counted as damage. 148423d writes no marker.

**Fix.** If the preceding segment has no digest, that release has written it, and the base counts as absent. After a gap, `restore` then still needs `--to`.

**Cost.** The leftover stays until the retention passes it, because it cannot be told from a base that has lost its manifest.

**Tests.** `backup`: `TestBaseThatSecondReleaseLeftUnfinishedIsNoDamage`. Scenario `upgrade-leaves-damaged-archive`.
