# A commit that can be sent again

**Problem.** Outside Go, a safe commit needed two loops: one for attempts, and one that called `Resolve` after a lost reply and sorted its errors into temporary and
permanent ones. Sending the commit again was applied at most once already (C3), but its *answer* misled. A second call could get `THROTTLED` or `WRONG_SITE`,
which mean "nothing was written", while the first had committed.

## Options

1. **Tell callers to look at `aborted`,** and change nothing else. After a switchover every repeat gets `SNAPSHOT_EXPIRED` without it, so the loop never ends. After
   a forced promotion, a request without a timeline gets `aborted` from the new primary although the reconciliation log has it.
2. **Keep the codes, and add a flag for "final".** A caller who forgets the flag starts a new attempt after `UNAVAILABLE`, and applies the transaction twice.
3. **Let the node resolve.** Chosen. Unless the shards of the ID's own timeline have refused the commit, the gateway runs a `Resolve` before it answers, and turns whatever is
   still open into `OUTCOME_UNKNOWN`. So every other code keeps its meaning, now for the whole transaction. It is a sink around the two existing operations, and adds no rule.

An overloaded node does not resolve, since that would replicate an abort record for each request that it sheds. It asks for a repeat.

## Checks

- The simulator sends a fifth of its commits this way. In 300 seeds, 2,567 calls had no final answer, and no answer contradicted the final state.
- A default Python client sent three-shard `Add`s to the six nodes of both sites in turn, with a deadline of 3 ms on the first call, through a kill and a switchover.
  It made 1,453 calls for 513 commits and one abort, and the counter ended at 513.

## Scan pages

A page ended with the row that passed 4 MiB, so every full page was too large for a default client. It now ends before that row: 60 values of 100 KB arrive as 41 and 19.
My first version still fetched the row that did not fit, which the test of moved bytes noticed. `Get` keeps its 32 MiB, because its caller chooses the keys.
