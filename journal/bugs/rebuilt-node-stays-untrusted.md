# Beside a dead node, a rebuilt node stays untrusted, so moving one directory stops a single site

**Open.** A stall, and no loss. Found by an independent tester (a model), on recoveries.

**Symptom.** After `node recover --lost 4,5` in a single site, node 4 was rebuilt and node 5 stayed dead. Node 3 stopped cleanly, and started from a copy of its directory.
The site served nothing. The clients' error advised the override, which was refused with the advice to run `site detach`.

**Cause, by reading.** `maybeClearReplacementMark` keeps the mark of node 4 while node 5 is silent, so nodes 3 and 4 count as a restored majority of some shards.
`PreviousVoters` also keeps [the sole voter](restored-sole-voter-passes-peer-check.md) until all replicas are back.

**No fix has been tried.** Clearing either mark too early lets a restored voter lose commits.

**Test.** The scenario `rebuilt-node-stays-untrusted` is an expected failure.
