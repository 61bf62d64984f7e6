# A hidden second name of a key or an export survived a power failure

**Found by** an independent tester (a model), on power failures.

**How it showed.** After `export` or `cert issue` and a power failure, deleting the visible file removed no data, in 6 of 6 runs.

**Cause.** The temporary name was removed after the directory's sync.

**Fix.** A new file has no name until it is complete (`O_TMPFILE`). Without that support, and in a backup directory, the temporary name is removed before the sync. The power failure was not repeated.

**Test.** `TestNewFileHasNoNameWhileItIsWritten` and `TestPublishedFileHasOneNameBeforeTheDirectoryIsSynced`.
