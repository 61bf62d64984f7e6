# A restored primary passed its history check against an empty outage log

**Found by** an independent tester (a model), on the standby's stalls. It was a regression of the [fix for a restarted primary](primary-restart-blocks-outage-log.md).

**Symptom.** A standby node received acknowledged commits above the cut, and died. The primary started from copies that lacked them, served the old values, and never fenced itself.

**Cause.** The proof in a new log covers the history only up to the cut. The primary took it for the answer of the dead replica.

**Fix.** A site with an unchecked restore starts no log, and waits for that replica.

**Remainder.** An in-place revert to a state between the cut and those commits goes unnoticed if every observer that answers was cut off in between. All running nodes then have the disks and messages of an ordinary restart.
The commits get entries with an unknown outcome when the node returns, where 4ec7aff2 waited for it and exported complete ones. The README lists such reverts.

**Test.** `TestRestoredPrimaryStartsNoOutageLog`.
