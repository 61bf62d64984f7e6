# `restore --to` loaded commits from after its time

**Found by** an independent tester (a model), on backups.

**Symptom.** A backup's log lost its newest segments, and the backup wrote them again with other boundaries. A restore to a time after the newest base exited with 0, and had commits from 3 s later.

**Cause.** The time was resolved from that base's first segment, which no longer continued it. The restore then noticed the broken link, and took the wrong position to an older base. `undo` resolved its window the same way.

**Fix.** A position in a base's first segment needs that base's link. Otherwise the next older base resolves the time anew.

**Cost.** One more read of a header.

**Test.** `backup`: `TestBaseOfARewrittenLogDoesNotShiftThePoint`.
