# Clients' connections outlived the node's own certificate

**Found by** an independent tester (a model), on clients and access.

**Symptom.** In a deployment of one node, open HTTP and gRPC connections still committed 3 s after that node's certificate had expired. The manual said that a certificate's connections are closed within a second.

**Cause.** A node watches the certificates that others have presented to it, and clients check the node's only in the handshake.

**Fix.** Only the manual changed: it now says who closes a connection. A node that closed its own would protect nobody, because a holder of a stolen key would not, and it would end connections that are still authenticated.
With several nodes, the peers disconnect that node, so it serves nothing.

**Tests.** None is new.
