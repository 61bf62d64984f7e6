# `undo --prefix ""` reverted every key

**Found by** a reading of the code by an independent tester (a model).

**Symptom.** An unset shell variable would widen an undo to the whole deployment.

**Cause.** Only the presence of the flag was checked.

**Fix.** An empty prefix is refused, as by `delete`. `--all-keys` asks for all keys.

**Cost.** A script that means all keys must change.

**Tests.** `cli`: `TestUndoRefusesAnEmptyPrefix`.
