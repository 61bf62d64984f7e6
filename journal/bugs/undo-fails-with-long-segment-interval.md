# `undo` failed if the backup's `--segment-interval` exceeded 30 s

**Found by** an independent tester (a model), on backups.

**Symptom.** "start `plimsoll backup --continuous`", although it was running.

**Cause.** The undo waited a fixed 30 s for the next segment.

**Fix.** Each segment records its writer's interval, which the undo adds to its timeout. A backup that restarts with a longer interval stores a segment at once.

**Cost.** A new optional field in a segment's header. If the backup is stopped, the error comes one interval later.

**Tests.** The scenario `undo-fails-with-long-segment-interval`.
