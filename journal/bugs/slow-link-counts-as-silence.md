# The Java and Python clients never finished a large transfer on a slow link

**Found by** an independent tester (a model), on the libraries.

**Symptom.** A read of 4 MB at 3 Mbit/s failed after 30 s in Java, and its feed neither delivered nor failed. Python failed with 1 MB at 2 Mbit/s, in both directions.

**Cause.** Both saw only whole messages, so they took an arriving one for silence, and started it again. In all three clients, each new stream's first response restarted the feed's timeout.

**Fix.** Java counts bytes with a `ClientStreamTracer`. Python leaves the detection to gRPC's keepalive, which any received byte postpones. A node sends nothing during a unary upload, so large requests use a second channel, which is closed with the first. A stream's repeated start no longer restarts a feed's timeout.

The first attempt set `grpc.keepalive_timeout_ms`, with which grpcio 1.78 did not notice a paused node at all. Only `grpc.http2.ping_timeout_ms` does, and that needs a static window, because other pings wait behind a response.

**Cost.** Python needs 2.5 s in place of 2 s to notice a silent node, and up to 70 s if only its second connection is silent.

**Tests.** Scenarios `java-slow-link-repeats-read`, `java-feed-hangs-on-slow-link` and `python-slow-link-never-transfers`. Conformance: `TestSlowLink` and `SilentNode`.
