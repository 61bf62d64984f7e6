# A node with a failed disk answered HTTP 503 for writes that had committed.

- **Found by** an independent tester (a model), on clients: 14 to 105 `PUT`s per run got 503, which invites a retry, and their rows existed.
- **Cause:** a call in flight on a stopping node ends with gRPC's `UNAVAILABLE` and no detail. Over gRPC the missing detail marks the outcome as unknown. HTTP mapped only the code.
- **Fix:** HTTP gives an interrupted call the detail `OUTCOME_UNKNOWN` and status 500, unless its method is listed as read-only. That includes the `Admin` methods.
- **Cost:** a write that reached a stopping node too late to start also gets 500.
- **Test:** `TestHTTPStatusOfCallInFlightOnFailedNode` in `internal/server`.
