# The setup of two handover scenarios could miss the handover

**Found by** CI on a busy machine, in `handover-names-remedy`. `handover-link-failure` had the same setup.

**Cause.** The setup had two races. It polled `status` for an offer that lasts about a second, and a single `status` can take that long. And its link delay of 300 ms
put the lag so close to a switchover's limit of 1 s that the switchover did not begin in 4 of 8 runs on four busy cores.

**Fix.** Both use `lib/handover.sh`. It waits until the standby has the commit, cuts the link as soon as the primary logs its fence, and only then requires the offer in `status`. The delay is 200 ms. No assertion has changed.

**Limit.** The cut must still follow the fence within 600 ms.
