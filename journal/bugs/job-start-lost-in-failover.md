# An `import` whose start a failover had lost promised to resume

**Found by** an independent tester (a model), with a link that was cut before the import.

**Symptom.** The import loaded rows, a forced promotion interrupted it, and its error said to run it again to resume it. The repeat overwrote a client's later write.

**Cause.** The standby never had the job's header, so the repeat was a first run.

**Fix.** An import waits for the standby to have its header before the first row, unless the lag limit is lifted. So it is resumable or has written nothing, and its error says which.
A deletion does not wait, because it must be able to free a disk while the standby is stalled. The error of every job now names the case in which the repeat starts over.

**Tests.** `acceptance`: `TestImportWritesNoRowBeforeStandbyHasItsJob`.
