# One slow upload blocked other callers' chunked HTTP requests, and all large requests behind those

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** A chunked commit of 27 kB got HTTP 429 after 10 s, and a commit with `Content-Length` waited 9 s behind it.

**Cause.** A body of unknown length reserved 32 MiB, which exceeds the 17 MiB that one caller must leave. The shared budget served its waiters in arrival order.

**Fix.** Such a body reserves its maximum only in its caller's share, and takes from the shared budget one MiB at a time. A request above 17 MiB polls the shared budget instead of queuing.

**Cost.** Smaller requests can overtake one above 17 MiB until it gets `THROTTLED`. Two callers whose chunked bodies together exceed the budget wait until one gets `THROTTLED`.

**Tests.** `server`: `TestChunkedUploadProceedsBesideSlowUpload` and `TestRequestAboveTheHeadroomDoesNotBlockSmallerOnes`.
