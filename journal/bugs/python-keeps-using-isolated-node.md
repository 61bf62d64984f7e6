# The Python client kept sending a third of its requests to an isolated node

**Found by** an independent tester (a model), on the Java and Python clients.

**Symptom.** An update of 400 reads failed after 30 s.

**Cause.** The node answered `GetTopology`, and the backoff grew over the whole transaction.

**Fix.** After three failures in a row, Python and Java prefer other nodes for a second. Each request starts its own backoff.

**Tests.** Scenario `python-keeps-using-isolated-node`. Conformance: `IsolatedNode`.
