# Python's large requests failed after the certificate authority was replaced

**Found by** an independent tester (a model), on the fixes to the clients and feeds.

**Symptom.** Small requests worked, and each large commit ended with an unknown outcome. This was a regression from [the second channel](slow-link-counts-as-silence.md).

**Cause.** That channel reconnected with the files that it had read at first, and only a failure of the main channel replaced it.

**Fix.** A lost connection of either channel replaces both.

**Tests.** Scenario `python-upload-keeps-old-authority`.
