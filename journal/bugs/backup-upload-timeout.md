# A backup of 540 MB to S3 failed after 120 s on a steady uplink of 30 Mbit/s

**Found by** an independent tester (a model), on the use of libraries.

**Symptom.** "context deadline exceeded", although every upload was progressing.

**Cause.** The timeout covered a whole request of up to 64 MiB.

**Fix.** The timeout restarts whenever a body moves. `TCP_NOTSENT_LOWAT` keeps the kernel from accepting megabytes ahead, whose transfer would look idle.

**Cost.** None measured.

**Tests.** `objectstore`: `TestUploadMayTakeLongerThanTheIdleTimeout`.
