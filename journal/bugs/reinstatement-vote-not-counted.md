# The simulator did not count the proposal of a reinstatement as a vote

**Found by** seed 230341 of `TestSeedsWithAutoFailover` at 3b2b32d7: "site east acts on the record ..., for which no other arbiter has voted".

**Cause.** The checker was wrong. West's promotion failed, and west stored the proposal of a reinstatement, which inherited the lifted limit from its claim.
East accepted it, resumed, and suspended the limit automatically less than 1 ms later. Both sites had stored their votes, but west had not yet learned of the decision.
The checker counted only a site's adopted record as its vote.

**Fix.** A stored proposal that names the other site as the primary also counts as the proposer's vote, for that record alone. A site's own votes still never count as the second one.

**Test.** `TestProposalIsSecondVoteOnlyForOtherSite`.
