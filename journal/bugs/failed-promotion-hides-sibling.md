# After a failed promotion, a sibling reported that the other site was being promoted

**Status.** Fixed. **Found by** the simulator: seed 240241 of `TestSeedsWithAutoFailover` at commit 56db1374, and seed 250890 of `TestChangeFeedsAcrossFailovers` at 29725a23.

**Symptom.** The sites had been promoted in turn through the witness, without contact. East's last promotion failed after its claim, while west was down.
When they met, west reported "both sites started a timeline" and named `rejoin`. East kept reporting "the other site is being promoted", which was false and names no command. Neither served, and no commit was lost.

**Cause.** A site whose claim has replaced its sibling's does not fence itself for that sibling (`hasReplacedRemoteClaim`), because it serves and nobody has to choose.
That also held for a claim whose promotion had failed, so east kept the cause of its earlier fence.

Two siblings without a primary need an operator's choice, and `rejoin` would have been accepted on either site. But the [runbook](../../docs/operate/runbooks.md#choose-between-two-timelines) and the simulator's operator wait until both sites ask for it.

| Option | Result |
|---|---|
| The simulator's operator rejoins the one site that asks for it | Not built. The status would stay wrong. |
| East reinstates west although west's cause is `SIBLING` | Not built. That fence lasts until one site rejoins, so west would not resume. |
| East uses its claim | Not built. A failed promotion must not take effect later (A1). |
| **A fenced site's unused claim replaces nothing unless a promotion is running** | Chosen. It changes only the cause of an existing fence, and no format. |

**Test.** `TestFailedPromotionOfSiblingNamesBothTimelines` rejoins either site afterwards, and fails without the fix. Both seeds pass at their commits with the fix alone.
