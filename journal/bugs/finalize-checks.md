# `upgrade finalize` ignores a lagging standby, and cannot name a site

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Under `standby suspend`, the irreversible step succeeded while the standby was more than a lag limit behind. A refusal advised `upgrade finalize --site`, which was an unknown flag,
and without it the command chose a primary that had lost its majority.

**Cause.** The lag was checked only while the limit was in force, which excludes the largest lags. The command never registered the flag.

**Fix.** The lag is checked whenever a standby is attached, and so is the witness's version. The command has `--site`. Only the primary measures the lag, so any other site needs `--force`.

**Tests.** `TestFinalizeChecksWitnessAndLag`, and the scenarios `finalize-ignores-lagging-standby` and `finalize-lacks-site-flag`.
