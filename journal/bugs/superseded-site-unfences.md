# A rolled-back primary that was superseded lost its fence when an intact node returned, and could never rejoin.

- **Found by** the simulator: `TestLostHistory`, a rolled-back majority from a stopped copy, seed 95100459 at 84cc9fc1. It was not shown on processes.
- **Cause:** the rolled-back majority fenced itself at a state version below the one that the intact node had. All nodes adopted that node's unfenced state, and the control group committed no later one.
  Only a fence for lost history skipped the versions that may have been lost.
- **Fix:** the fence of a superseded site skips them too.
- **Cost:** the IDs of that site's later procedures are higher by 2^20.
- **Test:** `TestFenceOfSupersededSitePassesVersionsThatItMayHaveLost`.
