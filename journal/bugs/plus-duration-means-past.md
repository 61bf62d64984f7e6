# `watch --until +5m` meant five minutes ago

**Found by** an independent tester (a model).

**Symptom.** The time was ten minutes earlier than the sign suggests.

**Cause.** A duration is an age, and Go's parser accepts a plus sign.

**Fix.** The sign is refused.

**Cost.** None.

**Tests.** `cli`: `TestTimeFlagAcceptsUnambiguousTimes`.
