# The restored sole voter of a standby's control group lost a confirmed cut, and kept its vote

**Status.** Fixed. **Found by** a developer (a model), on the simulator, in a review of [three seeds](simulator-rejects-returned-standby-history.md). An independent tester (a model), on sites, showed two primaries on real processes.

**How it showed.** A standby lost two of three disks, and re-formed its groups. The survivor's disk was copied, and started with `--restored`, before the control group had a second voter.
The primary was then lost, and a promotion with the override forked below the confirmed cut, in 5 of 6 runs that delayed the growth. The copy also granted leases under the instance ID of its original.
If the group had grown by the time of the restore, all 9 runs kept the cut.

**Cause.** The restore checks count the nodes of the placement, and a re-formation changes only the voters. One restored node of three passed for a minority, although it was the whole quorum.
[A move of the control group](copies-during-control-move-serve-beside-originals.md) had the same mistake.

**Fix.** A standby's control leader that starts as such a voter, on a marked disk, first replicates a new instance ID and `HasRecoveredControlGroup`.
Until then it casts no vote, starts no procedure and keeps its mark. The site can be promoted again once it has reached the primary's watermark. This holds from deployment version 5, and changes no format.

**Rejected.** On a standby, which re-forms its groups without an order, listing the founder in `PreviousVoters` would also make a copy from that interval a restored majority after the group has grown, and cost the vote needlessly.

**Cost.** As after any restored majority, a primary without a witness stops until the override.

**Elsewhere.** [A primary had the same bug](restored-sole-voter-passes-peer-check.md).

**Tests.** `TestRestoredSoleControlVoterIsNotPromotedBelowItsCut` and `TestRestoredSoleControlVoterHasNoVote`, each with a mutant, and the scenario `restored-sole-standby-voter-grants-leases`.
