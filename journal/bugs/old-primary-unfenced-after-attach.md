# An old primary that returned after `standby attach` never fenced itself, although the link worked

**Found by** an independent tester (a model), on earlier leads.

**Symptom.** "east" failed, "west" was promoted, and "north" was attached. When "east" started again, it served an overwritten value, and `/readyz/primary` answered 200.

**Cause.** "west" recorded the heartbeats of a site that was not attached, but did not answer them. After a restart with the new configuration file, it had no address for that site either.

**Fix.** Any node answers such a heartbeat with its timelines and a `Detachment`, so the sender fences itself. The transport adds a node that has dialed it to its address book.
`rejoin` on that site is refused with the next step: its lost commits are exported only after it has been attached again.

**Cost.** One answer per heartbeat, for as long as the replaced site runs.

**Tests.** `control`: `TestReplacedStandbyConfirmsNothing` and `TestDetachedPrimaryFencesItselfAndCannotRejoin`. `transport`: `TestNodeOutsideTheAddressBookIsAnswered`. Scenario `replaced-primary-rejoins-after-attach`.
