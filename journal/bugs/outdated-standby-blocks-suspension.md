# A standby node with an outdated state or binary made `standby suspend` refuse the only primary.

- **Found by** an independent tester (a model), on the loss window and the read lease.
- **Symptom:** the primary had no read lease and served nothing. The command said that it had been replaced, even with `--allow-unreported-loss`. One trigger was a node that had missed a switchover and started alone. The other was a standby on release 148423d.
- **Cause:** the command took every failed `RECORD_SUSPENSION` for proof of a promotion. The simulator's operator ignored such failures, so it never ran that branch.
- **Fix:** a refusal carries the version of the state that it is based on, and the primary reports the latest version that it knows. A refusal counts only if it is as new or its node has a control leader, and never from a primary on an earlier timeline. The command and the simulator share that rule (`adminclient.SuspensionRecord`).
- **Also:** the command asked the nodes in turn, and each with a stalled disk took a whole timeout. It now asks them at once. With three stalled nodes it took 36 s, and takes 16 s: 5 s for the link, and 5 s for each of two attempts.
- **What remains:** a node without a leader that saw a promotion start, and not fail, still blocks the command if the primary has not heard of the failure either. Nothing tells it from a node that was cut off during a promotion that succeeded. The message names the node.
- **Cost:** one field in `Procedure`.
- **Tests:** the scenarios `outdated-node-blocks-suspension` and `older-standby-blocks-suspension`, and `TestOnlyCurrentRefusalShowsReplacement`.
