# `site detach` continued from a replica on an abandoned timeline

**Found by** a tester. One node of three was down while its site gave up a sibling timeline, and the site was then detached with all disks.

**Symptom.** The new deployment was read-only, had a rolled-back row, and lacked confirmed ones.

**Cause.** The plan lowered the timestamp of a replica only if its timeline was an ancestor. A sibling kept its higher epochs, and won the comparison.

**Fix.** A replica whose mode is older than the site's, and whose timeline the site no longer lists, is a source only if no other is complete.

**Test.** The scenario `detach-prefers-abandoned-timeline`.
