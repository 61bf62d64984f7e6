# A standby's leader that regains its majority reports a loss window without an end

**Status.** Open. The window is wider than necessary, and no loss goes unreported. **Found by** a developer (a model), on the simulator, in `TestPrimaryLossAmidEvacuations`.
It has not been shown on real processes.

**How it shows.** One control node of the standby is down, and another is paused for a moment. The primary is lost just before that pause ends.
The same leader then leads again in the same term, and the promotion reports a window without an end. Its heartbeats had a gap of 0.94 s and 1.86 s, below `LeadershipGapTimeout`.

**Likely cause.** `takeContinuity` continues a run of leaderships only in a later term. No fix has been tried.

**Test.** None yet. At 970928af, seeds 41013848 and 41015827 of that sweep show it.
