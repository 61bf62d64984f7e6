# `node recover` turned a primary into a second standby, and `status --check` passed without any primary

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** One node of three was down during a switchover to its site, and the other two lost their disks. `node recover --force` reported the site as available, but both sites were standbys.
`status --check` printed "No problems.", and `promote --force` chose a site at random.

**Cause.** The command trusted the survivor's role, although the other site was the standby of a later timeline. No health rule covered two standbys, and `ConnectToSite` took either.

**Fix.** `node recover` refuses, and names the promotion of the other site, after which it works. If that site does not reply, the command cannot know, so `status` reports `two_standbys` and names the site with the later timeline.
The other standby refuses its promotion while the link works.

**Tests.** `two-standbys-pass-status-check`, which follows the refusal to a verified deployment, `TestStandbyOfEarlierTimelineDefersToOtherStandby` and `TestTwoStandbysAreAProblem`.
