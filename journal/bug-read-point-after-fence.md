# A gateway that has missed its fence returns a read point of the replaced timeline

**Open.** **Found by** the simulator, in 1 of 250 seeds with a rolled-back majority. It has not been reproduced on processes.

**How it shows.** The standby is promoted and commits while a node of the old primary is absent. Within 10 ms of its return, that node answers a `Get` without keys with a read point of the old timeline.
The response had no rows.

**Cause.** From reading the code: the node's read lease has not expired, and a fenced sequencer's epoch reaches the gateway before the site's state does. That may need no rollback.

**Fix.** None has been tried. The epoch response could name the fence, as it names the need for a lease.

**Test.** None yet.
