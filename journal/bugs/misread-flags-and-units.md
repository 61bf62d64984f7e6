# Repeated flags and ambiguous units were misread without a word

**Found by** a reviewer (a model), who used the product as an operator would.

| Symptom | Fix | Test |
|---|---|---|
| `delete --prefix a/ --prefix b/` deleted only `b/`. | The root command refuses a second value for any flag that is no list, so new flags are covered too. | `TestRepeatedFlagIsHonoredOrRefused` |
| `log_retention = "30m"` meant 30 MB, and `"800Mb"` bytes. | A size's unit must not read as minutes or bits. | `TestAmbiguousSizeIsRefused` |
| Every unquoted duration was reported as `lag_limit`. | The decoder gives no position there, so a binary search finds the shortest prefix of the file with the same error. | `TestUnquotedDurationNamesItsLine` |
| At its connection limit a node logged nothing, and commands blamed TLS. | Each listener warns, and the error names the limit. | `TestRefusalAtTheLimitIsLogged` |
