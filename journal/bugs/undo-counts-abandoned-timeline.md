# `undo` skipped a row because of a commit on an abandoned timeline

**Found by** an independent tester (a model), on backups.

**Symptom.** After both sites had been promoted: "reverted 0 rows; skipped 1 that changed after the window", although no surviving commit had changed it.

**Cause.** The feed names no fork for a timeline that is not an ancestor, or after restored disks. The whole first lost segment then counted as later changes.

**Fix.** Only logged commits that are known to be kept count. The undo already reads the change feed from there, which has the other kept ones. With `--ignore-gaps` it does not, so a segment that may be partly kept still counts, but one of an abandoned timeline does not.

**Cost.** One more feed request if the first lost segment starts a timeline.

**Tests.** The scenario `undo-counts-abandoned-timeline`.
