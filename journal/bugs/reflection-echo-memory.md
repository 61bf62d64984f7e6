# The role `monitor` exhausted a node's memory with unread reflection responses

**Found by** an independent tester (a model), on security.

**Symptom.** 80 streams took a node with a budget of 512 MiB to over 1,200 MiB.

**Cause.** Reflection accepted 64 MiB and echoed it, and only the public API's responses had a timeout.

**Fix.** Methods of the role `monitor` accept 16 KiB, and wait up to 10 s for each response to be read. A node serves 256 reflection streams.

**Cost.** None for real reflection clients.

**Tests.** `server`: `TestOneCallerLeavesResourcesForOthers`.
