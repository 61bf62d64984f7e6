# `restore` reported an intact backup as damaged if S3 responses had no `Content-Length`

**Found by** an independent tester (a model), on the use of libraries.

**Symptom.** "manifest.json is damaged: unexpected end of JSON input" behind a proxy with chunked responses.

**Cause.** The library reports the size -1, for which zero bytes were read.

**Fix.** The size comes from `Content-Range`, or else the body is read to its end.

**Cost.** None.

**Tests.** `objectstore`: `TestResponseWithoutContentLengthIsReadWhole`.
