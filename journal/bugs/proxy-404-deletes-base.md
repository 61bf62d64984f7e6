# One HTTP 404 from a proxy made a starting continuous backup delete a complete base

**Found by** an independent tester (a model), on the use of libraries.

**Symptom.** A time within the retention was no longer covered, without a warning.

**Cause.** The S3 library reports every 404 without an XML body as `NoSuchKey`. The base then counted as incomplete, and `Prune` deleted it.

**Fix.** A 404 without an S3 error code is a transport error, which the library retries. `Prune` [no longer deletes](late-mount-destroys-backup.md) a base for being unknown.

**Cost.** A server must send S3 error codes with its 404 responses.

**Tests.** `objectstore`: `TestNotFoundWithoutErrorCodeIsRetried`. `backup`: `TestPruneKeepsBasesThatItHasNotSeen`.
