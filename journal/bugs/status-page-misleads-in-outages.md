# The status page showed false figures, and contradictory or misordered findings

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A dead witness had no stated consequence. | The finding named only the fault. | A working primary says that losing the other site or the link now stops it. |
| An isolated node showed 0 commits/s and a growing lag for a site that was serving. | It summed the nodes that it heard. | The rates and the lag are unknown there, in `status` too, and the card says whose view it is. |
| "Refuses writes and new reads" stood beside "refuses writes before 10s", with half a sentence as its step. | The lag warning ignored a lost read lease. | That warning is omitted, and the step is whole. |
| With the primary's majority dead, a standby's page first blamed the link. | The answering site came first. | A site without a control leader comes first, and the other site's finding names it. |
| A restarted node reported a long-dead witness as "silent for 0s". | It counted from its first probe. | The text says so until the witness has answered. |
| A site stayed "being promoted" after the promotion. | A site that is fenced through the witness does not learn of the end. | The reason names both possibilities. |
| Legend swatches wrapped away from their labels, and a site's facts had raw backticks. | Markup. | Each pair is one unit, and facts are formatted as findings are. |

**Tests.** In Chromium: `TestStatusPageExplainsLostArbiters`, in which a paused site leaves the page's own requests unanswered, and `TestStatusPageOfIsolatedNodeHasNoSiteFigures`.
`health`: `TestPrimaryWithoutLeaseAnnouncesNoLaterRefusal`, `TestLostMajorityPrecedesTheSilentLink` and `TestWitnessThatHasNeverAnsweredHasNoExactSilence`.
