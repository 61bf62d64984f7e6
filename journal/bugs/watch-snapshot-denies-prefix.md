# `watch --snapshot` was denied to a token with a prefix

**Found by** an independent tester (a model), on access control.

**How it showed.** The command failed with `PERMISSION_DENIED`, although `export` and `watch` worked on the same prefix.

**Cause.** The feed that waits for the standby's confirmation of the snapshot had no prefix.

**Fix.** It has the command's.

**Test.** The scenarios `watch-snapshot-denies-prefix` and `least-role-is-denied`, which runs the data commands with their least credentials.
