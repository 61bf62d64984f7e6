# `import -` ignored the first SIGTERM while its input was silent

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** The command was still running 10 s later.

**Cause.** The read of the input blocked without regard to the command's context.

**Fix.** `openInput` reads through a pipe that the context closes, for every command that takes a file.

**Cost.** One more copy of the input.

**Tests.** `acceptance`: `TestResumedImportKeepsLaterWrites`.
