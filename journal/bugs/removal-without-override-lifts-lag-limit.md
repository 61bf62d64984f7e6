# A `node remove` that lacked the override left the lag limit lifted

**Found by** an independent tester (a model), on outages.

**Symptom.** With a witness, `node remove` of a standby's dead control majority lifted the limit, and then failed and asked for `--allow-unreported-loss`. The limit stayed lifted.

**Cause.** The dry run before the suspension was not the order that followed it. It always had the override, on the assumption that the suspension checks that, but a witness's vote suffices there.
With `--force` there was no dry run. And a survivor refused no order in its first 1.5 s, or while it waited for its observers, so the dry run could pass where the order then failed.

**Fix.** One function builds both requests, and the dry run always runs. A standby's node that has heard nobody yet judges a dry run by the nodes that it names.

**Failed attempt.** A wait of 1.5 s before the dry run missed the survivors that wait for their observers, because only the order ends that wait.

**Cost.** Without the override, such a removal is refused even if the majority is only restarting, and must be repeated.

**Limits.** The two sites share no transaction. If a fault follows the dry run, such as the loss of the primary, or a survivor that has just started runs an earlier release, the command can fail with the limit lifted. It has then printed the suspension, which `standby resume` ends.

**Test.** The scenario `removal-without-override-lifts-lag-limit`.
