# The continuous backup served its metrics on all interfaces without TLS or authentication

**Found by** a reviewer (a model), who read the documents and the code.

**Symptom.** The security page promised TLS and the role `monitor` for all metrics.

**Cause.** The backup had no server certificate.

**Fix.** `cert issue --host` issues one, and with `--metrics-cert` the backup authenticates callers as a node does. Without it, a deployment with TLS keeps the metrics on loopback.

**Cost.** An upgrade step for those who scrape the backup.

**Tests.** `cli`: `TestBackupMetricsOfADeploymentWithTLSAreNotOpen`.
