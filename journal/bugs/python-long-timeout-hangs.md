# A Python call with a timeout of 10^10 s never returned

**Found by** an independent tester (a model), on the libraries.

**Symptom.** `get` hung on a healthy cluster, and `Client` raised `OverflowError`.

**Cause.** The deadline overflowed in grpcio. Other invalid arguments escaped as `TypeError` or `ValueError`.

**Fix.** Every duration is checked and reduced to three years in one function. Arguments that protobuf refuses give `InvalidArgumentError`.

**Tests.** Scenario `python-long-timeout-hangs`. Conformance: `LongTimeout`. Python: `test_invalid_argument`.
