# The witness as a process

**Problem.** The [arbiter record](arbiter.md) needs a third voter. It runs in a location that the operator trusts less than the sites, must be
replaceable without restarting nodes, and must run unchanged in the simulator.

| Question | Options | Choice |
|---|---|---|
| What it is | A conditional object in S3; a node without shards; a process of its own | Its own process. An object store grants no leases and cannot be simulated. A node would be a member, with a certificate that counts as `admin`. |
| Its address in actors | An ID among the nodes'; a second interface in `actor.Env`; one reserved ID | `kv.WitnessNode`, above all node IDs. No list of members or configuration can contain it, and the transport, the event loop and the simulator's network carry it as they are. |
| Where nodes find it | The configuration file; the site's state | The state, which `init` fills from the file. A node reads its file only at its start. `status` warns if the two differ. |
| Who dials | Both ends, as between nodes; only nodes | Only nodes. With one ID, a replaced witness that still runs would otherwise displace its successor's connections. Its location also needs no route into the sites. |
| What it may send | Any message; listed kinds | Listed kinds, in each direction. Its certificate has only server usage, so it opens no connection. |
| Storage | The write-ahead log; one file that is replaced | One checksummed file. The state had 244 bytes with six nodes, and was written about once a second. |
| A damaged file | Refuse to start; start empty | Start empty, since no disk of the witness is trusted anyway. |
| Its loss in `status` | A warning; a problem | A problem, so that a rolling restart waits for it. Its alert is only a warning. |

**Wrong guesses.**

- The first version gave each disk a random ID, so that the sites could tell an empty one. That cannot tell an old copy. Enrolling each *process* covers both, and the ID was deleted.
- The status first waited until the witness itself reported its enrollment, so `status --check` failed for up to half a second after `witness add`. Any request carries the record that enrolls it, so the site's record alone decides.
- The `split-brain` drill expected the cut-off primary to run into its lag limit. With a witness, it learns of the promotion and fences itself first.

**Cost.** With six nodes and 3,000 commits/s on one busy machine, the process used 4.6% of a core and 55 MB. No commit waits for it.

**Tests.** Every second seed of each simulator sweep has a witness. `internal/testing/e2e/witness_test.go`, `TestPromisesWithWitness` and the drill `lose-witness` use real processes.
