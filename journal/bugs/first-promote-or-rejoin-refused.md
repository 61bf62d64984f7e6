# `rejoin` failed if it ran just after the link returned, and `promote` if it ran during an election.

- **Found by** a developer (a model), who read the preconditions after making the tests run each command once. The tests had repeated both until they succeeded.
- **Cause:** only `switchover` waited for preconditions that end by themselves. `rejoin` was refused until the next heartbeat, and `promote` until every shard had reported a leader.
- **Fix:** both wait up to 5 s.
- **Cost:** a refusal for these reasons comes 5 s later.
- **Failed attempt:** at most five attempts of `switchover` in the ordinary tests. At a load average of 560 on 32 cores, the lag stayed above its 1 s for all of them.
  Those tests now repeat it only after its timeouts, and `TestTimeLimits` allows no repeat.
- **Tests:** `TestRejoinWaitsForTheLink` and `TestPromotionWaitsForElections`.
