# `node add` stopped the cut, and writes were refused

**Found by** an independent tester (a model), on histories.

**Symptom.** Five nodes were added to three, under about 400 cross-shard commits per second. The lag reached 10 s while leaderships moved, and a fifth of the commits were refused. There was no fault.

**Cause.** Rule H8 sustained itself. During any challenge, each new leader marked its votes. Each marked decision held a stream and requested the next challenge.
That began in the moment in which the last one ended, so the added processes never counted as checked either.

**Fix.** A challenge that only answers requests causes no marks, and no process waits for it. It begins only after the challenge for the last started process has ended.
A node that hears an unchecked peer still marks during any challenge, and so does a site with restored disks.

**Cost.** One field, which 4ec7aff2 ignores. The lag still rises to about 2 s during the first challenges.

**Tests.** `TestRequestedChallengeMarksNoVotesAndDelaysNoProcess` in `control`, `TestNewLeaderMarksVotesOnlyDuringChallengeOfStartedProcess` in `shard` with its mutant, and the scenario `node-add-holds-cut`.
