# A row diff whose target had died kept the source's replaced tables for 5 minutes

**Found by** a developer (a model), as a cost of an earlier fix.

**Cause.** The source keeps a silent transfer open so that a [paused target](row-diff-restarts-after-pause.md) can continue. It did so even after that target had restarted and begun another transfer, and while its own disk was nearly full.

**Fix.** A transfer ends after 10 s of silence once its target has begun another. One within the site also does while the source is low on disk space.

**Cost.** A paused target then starts over. A source with enough space still waits 5 minutes for a target that stays down, because it cannot tell a death from a pause.

**Test.** `TestSourceReleasesSnapshotOfSilentTarget` in `rowdiff`.
