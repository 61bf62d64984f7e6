# An invalid `tokens.json` or `ca.crt` left revoked credentials valid without a time limit

**Found by** a reviewer (a model), who read the documents and the code.

**Symptom.** Only a log line showed that the revocation had not taken effect.

**Cause.** The previous contents, which were meant to bridge a half-copied file, never expired.

**Fix.** After 10 s the node answers `UNAVAILABLE` to the clients that depend on the file, so Go clients use another node. Peers keep the previous `ca.crt`, because refusing them would turn one bad copy into a loss of quorum. [New peer connections](retired-node-key-while-ca-invalid.md) are refused.

**Cost.** Availability: an invalid file on all nodes stops those clients until it is repaired.

**Tests.** `security`: `TestInvalidFileStopsAuthenticatingClientsUntilRepaired`.
