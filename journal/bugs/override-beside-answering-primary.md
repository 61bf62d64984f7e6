# `promote` accepts the override although the old primary answers it

**Found by** an independent tester (a model), on the witness.

**Symptom.** With the link cut and the limit lifted, `promote --force --allow-unreported-loss` made a second primary, although the command reached the first.

**Fix.** The command asks all nodes first, and sends no override if the other site is a primary with a control leader. A promotion that the arbiters can decide still runs.
Tests of a false override now name only the promoted site in `--endpoints`.

**Test.** The scenario `override-beside-answering-primary`.
