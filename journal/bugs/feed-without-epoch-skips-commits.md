# A new feed skipped commits while its site started, and `watch` beside a silent site

**Found by** an independent tester (a model), on the clients and feeds.

**Symptom.** Consumers that started together with the database lacked its first commits. `plimsoll watch` lacked those of its first 2 s.

**Cause.** [The first fix](new-feed-skips-commits.md) left the start open while the client knew no epoch. The command chose its start only after the client's wait for the second site.

**Fix.** A client remembers its last epoch across a change of timeline. A feed fails if the client has never seen one. In Go, one that directly follows `Open` starts at the first epoch.

A start by wall time was rejected again, because clocks are least reliable after a power failure.

**Cost.** A consumer without a start must try again if its site has not served yet.

**Tests.** Scenarios `feed-without-epoch-skips-commits` and `watch-skips-commits-beside-silent-site`.
