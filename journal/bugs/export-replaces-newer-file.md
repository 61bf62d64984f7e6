# `export FILE` replaced a file that appeared while it ran

**Found by** an independent tester (a model), on reports.

**Symptom.** Two overlapping exports to one path both succeeded, and the slower one replaced the other's file.

**Cause.** The path was checked only at the start, and the final rename replaced whatever existed.

**Fix.** The file is published by a hard link, as a backup's files are, which fails if the path exists.

**Cost.** None.

**Tests.** `cli`: `TestExportKeepsAFileThatAppearsWhileItRuns`.
