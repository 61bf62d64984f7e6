# `apply --all` applies a transaction whose repeat shares no key with it

**Found** as the remainder of [the rule for inserts](repeat-under-other-keys.md).

**Symptom.** A failover loses `add card/1 -500`. The client sends `add card/2 -500`, without a condition. `apply --all` then debits `card/1` too.

**Why no rule can tell.** Take any entry E, and any commit R since the fork that neither writes nor reads a key of E. In one run, E's client sends R as a repeat. In another, it sends R as new work.
The requests, their order and so every stored byte are equal in both, and the command decides the same. It must skip E in the first run, so it skips E in the second.
A rule without this bug therefore applies no entry once any client has committed anything since the fork. That is the state after every failover under load.

**Options.**

| Option | Verdict |
|---|---|
| Skip every entry once a client has committed | Chosen. It was first rejected, because operators would pass all IDs, which waived the checks. Now an ID waives none |
| Skip only unconditional `Add`s | Passes the scenario, but a lost `put card/1 500` or a guarded debit can be repeated in the same way |
| Skip only entries whose outcome a client has asked for | A client also repeats after a timeout, or after it has read the row |
| Mark every read, also outside commits | Turns each read into a replicated write, and a client need not read before it repeats |
| [Mark the reads of commits](conditional-repeat-applied-twice.md) | Built. A client can now make any repeat recognizable, with one condition on a key of the original |

**Fix.** `--all` reads the change feed from the earliest pending entry's fork, and stops at the first transaction that writes a user's key and is no apply. An expired history counts as such a commit, and so does an entry of a later or a sibling history.
A marker row that every commit writes was rejected, because it would be a hot key on the commit path. The shards' last commit timestamps cannot tell clients from merges.

**Tests.** The scenario `blind-repeat-applied-twice`. `reconcile`: `TestApplyOfAllIsRefusedOnceAClientHasCommitted` and `TestApplyOfAllIsRefusedIfTheRepeatWasLostToo`, with mutants.
