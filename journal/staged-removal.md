# Staging a refill before a removal

**Problem.** `node remove` of a dead standby node [re-formed its shards empty](bugs/removal-done-before-refill.md), because only a leader could fetch a refill.
That made the removed disk obsolete while it could still be the last copy of confirmed commits.

| Option | Verdict |
|---|---|
| Report success only after the refill | The disk would be obsolete all the same. |
| Re-form the group provisionally, and undo that if the node returns | Not built. One shard would have two groups, and the older term would have to win. |
| **Stage the rows without a group, and then re-form it** | Chosen. The old group stays intact, so a returning node needs no new rule. |

The replacement fetches the rows at the site's cut, which the dead shard holds in place. The site can then be promoted as soon as they are installed, without the primary.
If the primary's tables have passed the cut, the rows are later ones, and the other shards must first reach them.
A survivor of a larger group that has the cut in its log fetches nothing.

The replacement subscribes to the change stream with a closed window. My first plan was to ask the primary's nodes in turn. A restarted primary
serves no refill until every standby shard has answered its challenge, so that removal would never have ended.

The command had two ways around the rule. It set `force` by itself once all lost commits were exported, which now waives only that check.
Its order to re-form the standby's control group also re-formed the shards with a survivor, before the removal had begun. It now covers only the control group.

**What it gives up.** The removed disk's commits above the cut, which the standby had not confirmed. The command now lasts as long as the refill. `--force` skips the wait.

**Tests.** `standbyremoval_test.go` in the simulator, and the scenario `removal-done-before-refill`.
