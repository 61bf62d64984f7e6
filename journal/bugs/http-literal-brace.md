# HTTP refused a correctly encoded key if the path also had a literal brace.

- **Found by** an independent tester (a model), on clients, with `link/{42}/https:%2F%2Fcarrier`.
- **Cause:** `URL.EscapedPath` discards a raw path that has such a byte, and escapes the decoded one, in which `%2F%2F` is an empty segment.
- **Fix:** the literal bytes are escaped before the path is checked and routed.
- **Cost:** a copy of the request's header for such paths.
- **Test:** `TestAPI/literal_braces` in `internal/server`.
