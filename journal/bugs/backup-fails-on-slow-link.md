# `backup` failed on a slow link on which cf0baf1d succeeded

**Found by** an independent tester (a model), on the libraries.

**Symptom.** 140 MB in 24 shards at 20 Mbit/s ended with "no response for 23s".

**Cause.** The Go client expired a call while earlier pages were still arriving ahead of its own.

**Fix.** That timeout counts from the last tick in which a part of a large message has arrived. Counting any received byte would let probes keep a lost call alive.

**Tests.** Scenario `backup-fails-on-slow-link`.
