# A refused command left a proposal behind

**Found by** independent testers (models), on the witness and from a lead.

**Symptom.** After a refused `witness remove` beside a one-way cut, the witness granted no lease. After a refused `standby suspend`, the witness later accepted the lift, which disarmed the standby.

**Cause.** A site proposed on one-way evidence, or on none, and a proposal cannot be withdrawn. The command also recorded the suspension in a standby whose record was no vote.

**Fix.** A primary proposes a change only to an arbiter that can accept it and that answers (A9). For a command, that answer must follow the command's arrival: the witness returns a request's time, and the standby that of a heartbeat. With a witness, the command records a suspension only before an override. `promote` refuses if no witness votes and the other site reports that it hears nothing.

**Cost.** Such a command takes one more round trip. The standby's echo needs deployment version 5. A link that fails within the proposal's own round trip still [leaves it pending](../arbiter-limits.md).

**Tests.** The scenarios `refused-removal-stops-primary`, `refused-suspend-disarms-failover` and `refused-suspend-reaches-standby`. `sim`: `TestRefusedCommandLeavesNoProposal`, with a mutant, and `TestPromotionThatNobodyHearsIsRefused`.
