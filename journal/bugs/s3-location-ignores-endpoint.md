# An S3 location with `;` in a parameter selected the AWS endpoint

**Found by** a reading of the code by an independent tester (a model).

**Symptom.** The location was accepted without its `endpoint`. Only the parser was tested.

**Cause.** `URL.Query` drops malformed parameters silently.

**Fix.** A malformed query, a fragment, and an empty or repeated parameter are refused. The suspicion that a rotated credentials file is never read again was wrong: the library reads it for every request.

**Cost.** None.

**Tests.** `objectstore`: `TestInvalidLocationIsRefused`, `TestRotatedCredentialsFileIsReadAgain`.
