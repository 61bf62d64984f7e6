# While `ca.crt` was invalid, a retired node key opened new peer connections

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** 13 s after a truncated copy in the last step of a rotation, the peer port accepted the retired key.

**Cause.** Peer handshakes used the last valid contents without a time limit.

**Fix.** After 10 s a node neither accepts nor opens peer connections. Open ones stay under the previous contents, because the node cannot tell which to close, and closing all would turn one bad copy into a loss of quorum.

**Cost.** Availability: a peer connection that breaks in that state returns only once the file is repaired.

**Tests.** `security`: `TestInvalidBundleRefusesNewPeerConnections`.
