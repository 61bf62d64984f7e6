# A byte rate failed `backup`, `export` and `import`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** At 2 MiB/s, a backup of 150 MB ended after 31 s with `throttled`.

**Cause.** A node refuses a caller in debt, and the client gave up after 30 s, as under an overload.

**Fix.** The refusal has the flag `byte_rate_exceeded`, which restarts the retry timeout of a client with `WaitsForByteRate`. All commands set that. `Begin` is free, so that a low rate cannot alternate between it and a refused commit.

**Test.** The scenario `rate-limit-fails-backup`, and `TestByteRateOnlyDelaysClientThatWaitsForIt`.
