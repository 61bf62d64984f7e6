# A failback reports a commit whose outcome was called permanently unknown

**Found** as the remainder of [the fix for final errors](old-primary-reports-permanent.md). **Open.**

**Symptom.** A failover loses a commit, and west answers `Resolve` with `permanent`. West fails before the rejoin, and east continues with the override. East then reports the commit, which is live there.

**Cause.** West cannot know whether its timeline will last, and east never learns that west was promoted.

**Why no fix keeps the other promises.** West sees the same up to its answer whether east is destroyed or will continue. East sees the same whether or not west was promoted and has answered.
So one of these must hold:

| Behavior | Consequence |
|---|---|
| West never says `permanent` until east has rejoined or been replaced | After every forced failover, each interrupted commit waits for its deadline, 30 s by default. The documented loop of `Resolve` calls does not end until an operator acts |
| After any override, east hides every outcome above its confirmed cut | It hides live commits and aborts, also when the standby had only died. The caller that got `permanent` gains nothing, because the row is still live |
| East reports the outcome | This bug. The answer is true, and only a caller that asks again after `permanent` sees it |

**Attempt.** The first was built as one case in `finishWithFinalError`, for as long as the lag limit waits for the old primary. The scenario then got no final answer from west within its 20 s.
That stall after every failover is worse than the bug, which needs the loss of the second site too, so the change is left out.

**Test.** The scenario `failback-contradicts-permanent`, an expected failure.
