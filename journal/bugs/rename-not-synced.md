# A power failure undid a successful `token revoke`, and removed a finished `export`

**Found by** an independent tester (a model), on the libraries that Plimsoll uses.

**Symptom.** After a loop device was shut down without a flush, the revoked token wrote again and the export's file was missing.

**Cause.** `renameio` is atomic, but does not sync the directory after the rename.

**Fix.** `fsutil.ReplaceFile` adds that sync, for tokens, certificates, configuration files and a data directory's identity. `export` syncs its directory too.

**Cost.** One sync per file.

**Tests.** Scenario `rename-not-synced`.
