# The child of a Python process that had closed its client crashed

**Found by** an independent tester (a model), on the libraries.

**Symptom.** 42 to 47 of 48 children died of a signal, or reached no node. Rarely, the interpreter also aborted at its exit after `close`.

**Cause.** `close` dropped the guard against forks while grpcio's threads, and the client's own, still ran.

**Fix.** The guard stays for the life of the process, and `close` joins the client's threads. Joining alone would miss grpcio's.

**Cost.** A child cannot open a client even if its parent's was closed long before.

**Tests.** Scenario `python-fork-after-close`. Python: `test_close_ends_threads`. The abort at the exit is too rare for a test.
