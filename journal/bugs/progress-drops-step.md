# `node add` waited without naming a node that did not run

**Cause.** The site reported the node right after the plan. The command prints at most one line in 500 ms and received each step once, so it dropped that one for good. Every procedure was affected.

**Fix.** The command also receives the repetitions of a step.

**Test.** `TestProcedurePrintsStepThatCloselyFollowsItsPlan`.
