# A promoted standby acknowledged commits that one lost disk destroyed

**Found by** a reviewer (a model), in the exceptions of the guarantees, and then shown on processes.

**Symptom.** After `promote --force` with the default standby, a commit was acknowledged, one node was wiped, and the commit was gone.

**Cause.** A promotion waited only for the site's own replica count, which is one by default. The manual told the operator to raise it afterwards.

**Fix.** Each site announces the count that it has or is growing to. A promotion stores the old primary's, if it is higher, and refuses writes until each shard has a current majority of it,
and all voters on working nodes. The control leader starts the growth if the nodes and their disks suffice. Otherwise the procedure reports that it awaits an operator, and the command fails with the loss window.
`--allow-fewer-replicas` waives the wait, also while it runs, and `site set-replicas` lowers it. The primary's record of an emptied standby uses the same announced count, so a count that was still being reached is kept.

**Traps.**

- The effective count stays 1 during the growth, and the placement gains one node at a time. The wait therefore compares with the growth's target.
- Two replicas are a majority of three, and have no missing voter. The wait also needs the count itself. With a count of five, three voters would commit on two disks, so it needs four.
- A group stepped toward its first missing node even if that was dead, and so kept one voter. During the wait it takes working nodes first.
- Once the old primary has rejoined, `promote` without `--site` names that site. The command that ends the wait would have reversed the promotion, so it now asks for `--site`.

**Cost.** A smaller standby refuses writes for as long as the copies take, which is hours at 6 TB, or until an operator decides. The rule starts at deployment version 3.
The rows from before the promotion have one copy until they are copied. A count that the primary raised while it was cut off is unknown to the standby.

**Tests.** Scenario `promoted-site-has-one-copy`, `TestStandbyThatCannotGrowWritesOnlyAfterOperatorAllowsIt`, and `promotiongrowth_test.go` in the simulator, with three mutants.
