# Callers without credentials exhausted a node's memory with unread HTTP/2 responses

**Found by** an independent tester (a model), on security.

**Symptom.** 150 connections took a node with a budget of 512 MiB to 1,245 MiB.

**Cause.** Each connection could hold 250 requests, and the open routes had no write timeout.

**Fix.** `http_address` serves only HTTP/1.1, so the limit on connections bounds the requests, and all routes have the write timeout. A gRPC health call now counts toward its limit until its response has been read.

**Cost.** HTTP clients need one connection per concurrent request.

**Tests.** `server`: `TestOneCallerLeavesResourcesForOthers`.
