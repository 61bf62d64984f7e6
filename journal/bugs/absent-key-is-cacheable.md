# Behind an HTTP cache, a written key stayed absent

**Found by** an independent tester (a model), on the HTTP API.

**Symptom.** With Varnish's defaults before a node, `GET` of a key returned 404 after an acknowledged `PUT`.

**Cause.** Only a found value had `Cache-Control: no-cache`, and a 404 is cacheable by default.

**Fix.** Every answer to `GET /v1/keys/` has the header.

**Test.** `server`: `testJSON`.
