# A restore to the latest listed time could not be continued by its next part, or resumed

**Found by** an independent tester (a model), on the feed and backups.

**Symptom.** `restore --to END --part 2/2` was refused as another restore.

**Cause.** The end of the last segment selects a higher timestamp once a successor exists, and the job was identified by that timestamp.

**Fix.** The description keeps the requested `--to`. A command with the same one takes the stored timestamp and base. A part that loses the race to create the job looks it up again.

**Cost.** None.

**Tests.** Scenario `restore-to-listed-end`.
