# `cert renew` kept the witness's previous host

**Found by** an independent tester (a model), on the use of libraries.

**How it showed.** After a change of the witness's host, every scrape failed its TLS verification.

**Cause.** The hosts were copied from the old certificate.

**Fix.** The command issues the witness's certificate from the configuration.

**Test.** The scenario `renew-keeps-old-witness-host`.
