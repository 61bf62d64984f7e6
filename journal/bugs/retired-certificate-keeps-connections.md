# Connections kept their role after their certificate had expired or its authority was retired

**Found by** a reviewer (a model), who read the documents and the code.

**Symptom.** A leaked key worked until the nodes restarted.

**Cause.** Certificates were verified only in the handshake.

**Fix.** Each call, and every 500 ms each client and peer connection, verifies the chain again, through a cache that ends with the chain's expiry or a new `ca.crt`. The node closes the connection instead of answering `UNAUTHENTICATED`, so that a client reconnects with its renewed certificate.

**Cost.** `cert retire-ca` closes old peer connections, which can cause elections. Nodes whose certificates expire now lose each other at once, instead of at the next dial.

**Tests.** `server`: `TestRetirementClosesConnectionsAndKeepsRenewedClients`. `transport`: `TestEitherEndClosesAConnectionWhoseCertificateBecomesInvalid`. `security`: `TestCertificateOfAnOpenConnectionExpires`.
