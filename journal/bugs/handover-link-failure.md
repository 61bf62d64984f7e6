# A link failure after a switchover's handover offer leaves no site that accepts writes

**Found by** an independent tester (a model), on failover. Two sites have no safe fix. [A witness](../arbiter.md) accepts either the standby's claim or the primary's withdrawal.

**Symptom.** The old primary stayed fenced, and the standby stayed a standby. `switchover` kept printing nothing after "waiting for the other site to take over", and `status` advised only for a lost standby.

**Why no site can act alone.** Assume that the link can fail after any message, and that a switchover never has two primaries. Take the shortest sequence of delivered messages after which the standby takes over.
The old primary cannot tell whether the last message that it has sent in that sequence arrived, because the link may fail before any answer. If it resumed writes, the run in which the message arrived would have two primaries.
So it stays fenced, also in the run in which the message was lost. There the standby does not take over, because the sequence was the shortest. More rounds only move that point.

**Rejected.** A timeout in both sites does not tell the old primary whether the standby took over before it. The command could carry the offer on its own connections, but only if it reaches both sites,
and the new primary would refuse writes at its lag limit 8 s later. An operator has to act in either case.

**What changed.** `switchover` and `status` name the commands. The offer follows the standby's confirmation of the last commit, so promoting the standby loses nothing.
The promotion changes nothing if that site has taken over already, and `standby suspend` then lets it write without the link.

**Tests.** `TestWitnessDecidesHandoverWithoutLink` and the scenario `handover-with-witness`, in which one site wrote after 2 to 3 s. Either site [writes until its lag limit](../automatic-failover.md#a-handover-without-the-link), as after any link failure. Without a witness, `handover-link-failure` shows the stall, and `handover-names-remedy` follows the advice.
