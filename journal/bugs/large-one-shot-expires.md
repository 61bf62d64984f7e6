# A one-shot transaction expired in every attempt if its upload took over 10 s

**Found by** an independent tester (a model), on the clients.

**Symptom.** 16 MB at 10 Mbit/s ended in `ErrSnapshotExpired` after four uploads.

**Cause.** The client chooses the ID before the upload, and the node checks its age after it.

**Fix.** If an ID has expired during a slow upload, the next attempts have none. The node assigns one and returns it with the result.

Holding the request in the node until a second message brings a fresh ID was rejected: that message would wait behind the connection's other uploads, and expire too.

**Cost.** The first upload is wasted. If the reply to an attempt without an ID is lost, the outcome is unknown.

**Tests.** Scenario `large-one-shot-expires`.
