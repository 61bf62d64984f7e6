# Open clients ignored the only standby after the primary was initialized again

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** After `standby attach` and a later `init` of the primary, an open client's standby reads failed, and a new client's succeeded.

**Cause.** The attachment count, by which clients tell a replaced standby from the attached one, was that of the primary's latest instance. It fell to zero, and clients keep the highest count of a timeline.

**Fix.** A standby keeps the count of earlier instances for the rest of its timeline.

**Cost.** Two fields in the site's state, from deployment version 5.

**Test.** The scenario `initialized-primary-hides-standby`.
