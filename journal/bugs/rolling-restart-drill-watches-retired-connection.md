# The drill `rolling-restart` opened its health watch on a connection whose certificate it had just retired

**Found by** a local CI run.

**Symptom.** The watch ended with a connection reset, not with "the node is stopping". It was seen once; the cause is from reading.

**Cause.** The node rightly closes such a connection at its next check of sessions. The watch needs no credentials, so it did not cause a new handshake before that.

**Fix.** The drill makes an authenticated call on the connection first. Its assertion is unchanged.

**Cost.** None.

**Tests.** The drill itself.
