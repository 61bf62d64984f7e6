# One policy for the lag limit

## Problem

A site's state said twice whether its lag limit was lifted: as a `LimitState`, and as a message for operators. Checkpoints,
admission, feeds and the read lease tested whether the message was empty, some of them together with the member list. Five files
derived the highest timestamp that no failover can lose. A new state, or a lift without a message, would have split them.

## Options

| Option | Verdict |
|---|---|
| Store the policy in the state | A third copy, which the nodes of an earlier release would not update |
| Derive it from `LimitState` | Chosen: `wire.LimitPolicy`. All three releases set the state and the message together, so no format changes |
| One timestamp | Wrong while the limit is lifted. Feeds and checkpoints then pass the cut, and the archive must start at it. So there are two: `GetIrrevocableTimestamp`, and `GetFrontier`, which exceeds it only then |
| An enum in the public status | Left out. An earlier node would send its zero value during an upgrade. `StandbyStatus.IsLimitLifted` is the one reader of the published text |

## A wrong guess

`LIMIT_NO_STANDBY` seemed to imply that no member is in another site. It does not: a primary whose disks are from before
`standby attach` adopts the members of the site that it hears from, and keeps that state. Its shards have always archived and
held back checkpoints as under a lifted limit, so `GetLimitPolicy` returns `LimitLifted` for it.
