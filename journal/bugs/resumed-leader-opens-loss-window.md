# A standby's leader that regains its majority reports a loss window without an end

**Found by** a developer (a model), on the simulator, in `TestPrimaryLossAmidEvacuations`.
It has not been shown on real processes.

**How it shows.** One control node of the standby is down, and another is paused for a moment. The primary is lost just before that pause ends.
The same leader then leads again in the same term, and the promotion reports a window without an end. Its heartbeats had a gap of 0.94 s and 1.86 s, below `LeadershipGapTimeout`.

**Cause.** A leader without a live majority stops leading, and starts again in the same term. `takeContinuity` continues a run of leaderships only in a later term.
The checker is right: a suspension that is recorded without a leader ends the term on half of the voters, so a majority in the same term rules it out.

**Fix.** The same term continues the run. A gap of `LeadershipGapTimeout` still ends it.

**Test.** `TestWindowStaysBoundedIfControlLeaderRegainsMajority`. At 970928af, seeds 41013848 and 41015827 of that sweep show it.
