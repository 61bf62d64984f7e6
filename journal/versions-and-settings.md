# Deployment versions, and settings that must agree

## The problem

The first release compared only `deployment_id` between nodes. Three failures followed from that:

- A standby with `shard_count = 1` beside a primary with 2 was healthy, and was promoted with half of the rows.
- With `lag_limit` raised on the primary alone, a lost commit lay 20 s after the end of the reported loss window.
- Without TLS, a command that used another deployment's file deleted rows and promoted.

It also had no way to change a format while nodes of two releases run.

## The deployment version

One number in each site's replicated state decides which formats may be written.

| Option | Verdict |
|---|---|
| A field in the configuration file | Rejected. It is one more setting that must agree, and the first release refuses unknown fields, which would block a rollback. |
| `init` writes the latest version into the first state | Rejected. A node that is initialized again inside a version 1 site would catch up from the log and keep a different state at the same index. |
| The control leader raises it in the log | Chosen. A new primary does so in the state change that lets it serve; an existing one on `upgrade finalize`; the other site follows the summary. |
| Finalize by itself once all nodes are new | Rejected. The last restart would end the possibility of a rollback, just when the new release first runs everywhere. |

A new deployment therefore runs at version 1 for a moment, so every test passes through the transition.

Readers accept both formats at any version, because a follower can receive a new entry before the state that allows it.
That made a second phase unnecessary. An old binary that appears after the raise is refused in the handshake.

## The lag limit

The first idea was to enforce the lower of the two sites' values and let the standby use its own for the window. That fails
when the standby is restarted with a lower value while the link is cut: the primary still enforces the old one. Using
the higher of the standby's value and the primary's last report fails too, if the standby's is raised and lowered again
while only its own messages arrive.

So the primary publishes an upper bound and enforces a higher limit only after the standby has replicated that bound. The
acknowledgment names a state version, not a value, since 30 s, 10 s, 30 s would otherwise match a stale one. The bound
falls only once the standby has caught up, because commits that it lacks may have been acknowledged under the old limit.

## Addresses

A node's addresses were both in the file and in the replicated members. Peers used the file and clients the members, so a
changed `client_address` never reached a client. Falling back to the stored address was rejected: a copy of production disks,
started elsewhere with another file, would dial production. A node now announces its own addresses, in the handshake and to the control leader.

## Not solved

- Nodes of the first release announce nothing, so their settings are compared only once they are upgraded.
- TLS cannot be turned on by a rolling restart. Accepting both kinds of connection meanwhile would leave the peer port open to anyone.
