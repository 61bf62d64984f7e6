# An HTTP/1.0 `PUT` without `Content-Length` stored an empty value

**Found by** an independent tester (a model), on clients.

**Symptom.** A chunked or unframed body got 204, and the key's value became empty.

**Cause.** Such a request is malformed, and `net/http` presents its body as empty.

**Fix.** Every route that reads a body answers it with 400.

**Cost.** An HTTP/1.0 caller must send `Content-Length: 0` with an empty body.

**Tests.** The scenario `http10-put-stores-empty-value`.
