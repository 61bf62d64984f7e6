# A power failure during the creation of a Pebble manifest could leave a base that does not open

**Found by** `TestCommitIsAtomicAcrossCrash`, which failed in about 1 of 80 runs.

**Symptom.** Opening the base failed with `could not open manifest file`. It concerns the rows of deployment version 1, and was seen only on the simulated file system.

**Cause.** Pebble syncs the directory once for a new manifest and the marker that names it. A crash before that can keep the marker alone.

**Fix.** The directory is synced when a manifest is created.

**Cost.** One more sync per manifest.

**Tests.** `diskbase`: `TestManifestIsDurableBeforeItsMarker`.
