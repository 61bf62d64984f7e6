# With a base URL that ends in `/`, HTTP reads, writes and deletes succeeded on another key.

- **Found by** an independent tester (a model), on security: `PUT //v1/keys/shipment/{42}` wrote the key `shipment/%7B42%7D`.
- **Cause:** `http.ServeMux` redirects an unclean path, and escapes it a second time. The guard covered only paths that already began with `/v1/keys/`.
- **Fix:** every unclean path with a `keys` segment gets 400. The other routes have nothing to escape, and keep their redirect.
- **Cost:** such a base URL no longer works for plain keys either.
- **Test:** `TestAPI/raw_keys` in `internal/server`.
