# An HTTP/1.0 `GET` returned a truncated value as a success if its node died.

- **Found by** an independent tester (a model), on clients: status 200 with 4,025,762 of 4,194,304 bytes.
- **Cause:** the response had no `Content-Length`, so closing the connection marked its end.
- **Fix:** values and JSON responses declare their length.
- **Cost:** none.
- **Test:** `TestAPI/content_length` in `internal/server`.
