# One list of findings

## Problem

The CLI, the page's JavaScript and the alert rules each judged health, and the log did not. All missed low disk space on another
node and the aftermath of a failover.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who judges | One Go package over `SiteStatus`; the node sends the page its result | Findings inside `SiteStatus`: a new CLI could not judge an old node |
| Other nodes' refusals | A few flags in the heartbeat | Asking every node per page view |
| Overload | A warning | A problem: the runbooks wait for `status --check` under load |
| A site that does not answer | The page hides its last state | A faded copy, which still read as green |
| Alerts | Three rules on one metric | A rule per kind, which a new finding would lack |

## The spike after a pause

A resumed node takes its first sample before it has read its peers' heartbeats, so the next sample holds the commits of the whole pause.
Dropping the sample after a long interval was the first idea, and would miss pauses shorter than two ticks. Heartbeats now carry the
sender's uptime, and each node's rate uses its own clock. At 3,000 commits/s with a pause of 4 s, the samples around the gap are
3,016 and 3,052.

The first screenshots showed two faults that the text assertions had not: seven banners for one lost majority, and "throttling" on the
nodes of a fenced site.
