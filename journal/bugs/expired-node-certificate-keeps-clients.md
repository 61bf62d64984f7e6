# Clients' connections outlived the node's certificate

**Found by** an independent tester (a model), on clients.

**How it showed.** An HTTP client and the Python client still committed 3 s after the only node's certificate had expired. The manual promises that its connections close within a second.

**Cause.** A node revalidated only its clients' credentials, and clients verify a node only in the handshake.

**Fix.** A node records the certificate that it presents on each gRPC and HTTP connection, and closes the connection once that has expired or lost its authority.
A certificate that was copied before its authority closes nothing, because it has not been valid yet.

**Failed attempt.** Narrowing the manual to the certificates that others present was no fix, and is undone.

**Cost.** `cert retire-ca`, and the expiry of a replaced certificate, make the clients with older connections reconnect, also those with tokens. Their calls in flight end as after any lost connection.

**Test.** `TestConnectionsEndWithTheNodesCertificate`.
