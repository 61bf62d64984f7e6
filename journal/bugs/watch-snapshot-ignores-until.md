# `watch --snapshot` printed rows from after its `--until`

**Found by** an independent tester (a model), on clients.

**Symptom.** With an `--until` in the past, the command printed the current rows and succeeded.

**Cause.** Only `--since` was compared with `--until`.

**Fix.** The command refuses an `--until` before the second in which it started.

**Cost.** A script that wants only the snapshot must pass `--until 0s`.

**Tests.** The scenario `watch-snapshot-ignores-until`.
