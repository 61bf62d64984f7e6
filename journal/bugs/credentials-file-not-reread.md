# A revoked token stayed valid if the new `tokens.json` had been unreadable for a moment

**Found by** an independent tester (a model), on security.

**Symptom.** The token still wrote 15 s after `chmod` had repaired the file.

**Cause.** The node stored the file's version before it read the file, and `chmod` and `chown` do not change that version.

**Fix.** A failed read is repeated at each use. This covers `ca.crt` and the `.pem` files too.

**Cost.** None while the files are valid.

**Tests.** `security`: `TestFailedReadIsRepeatedForAnUnchangedFile`.
