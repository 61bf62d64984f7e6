# `put --file -` counted the wait for its input against `--timeout`.

- **Found by** an independent tester (a model), as a lead. With a slow producer, the command failed with "unavailable" on a healthy cluster.
- **Cause:** the input was read inside the transaction's context.
- **Fix:** it is read first, as `txn` does.
- **Cost:** none.
- **Test:** `TestPutTimeoutExcludesWaitForInput` in `internal/cli`.
