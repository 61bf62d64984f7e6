# A standby that was never attached voted for a suspension

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** Without a witness, the standby was promoted behind a partition. The old primary's operator started a new standby and ran `standby suspend` without the override. It succeeded, and both sites acknowledged writes.

**Cause.** The command fetched the vote from any node with the other site's name. `RECORD_SUSPENSION` named no instance.

**Fix.** The primary's refusal names its attached instance, and any other instance refuses to record the suspension (A8). `node remove` relays its vote through the same code.

**Cost.** Two fields in the procedure's messages. A command or a standby with the binary of 4ec7aff2 does not check them, which [was another bug](previous-command-relays-vote.md).

**Test.** The scenario `unattached-standby-votes-for-suspension`.
