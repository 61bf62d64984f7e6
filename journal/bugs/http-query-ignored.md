# The JSON routes ignored the query, so `PurgeLostTransactions?dry_run=true` purged.

- **Found by** an independent tester (a model), following up leads.
- **Cause:** only `/v1/keys/` checked the query, and an empty body is a request with default values.
- **Fix:** every JSON route refuses a query with 400.
- **Cost:** none.
- **Test:** `TestAPI/JSON` in `internal/server`.
