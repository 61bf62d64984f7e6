# Each spelling of a token kept a session

**Found by** an independent tester (a model), on access control.

**How it showed.** 30,000 calls with spaces around a `monitor` token took a node with a budget of 512 MiB to 1,060 MiB.

**Cause.** The authentication trims the token, but sessions were keyed by the raw header, and last as long as their connection.

**Fix.** Sessions keep only the normalized header.

**Test.** The scenario `header-variants-exceed-memory`.
