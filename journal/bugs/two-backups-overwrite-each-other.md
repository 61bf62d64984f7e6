# Two continuous backups could share a location on a server that ignores `If-None-Match`

**Found by** reading. The package's README admitted it.

**Cause.** Only the server's refusal keeps two writers from replacing each other's segments, and nothing checked that it refuses.

**Fix.** A process sends its first segment a second time, and exits unless the server refuses that. The data is the same, so the check needs no object of its own and cannot damage the log.

**Failed.** The first fix skipped multipart uploads, so it never ran above 1.7 MB/s, as an independent tester (a model) showed.

**Cost.** One more upload per process. Continuous backups to such a server no longer run.

**Tests.** `objectstore`: `TestServerThatOverwritesObjectsIsRefused` and `TestServerThatOverwritesLargeObjectsIsRefused`.
