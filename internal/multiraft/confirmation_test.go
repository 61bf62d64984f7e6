package multiraft

import "testing"

func TestAnswerOfAVoterConfirmsAllEarlierRounds(t *testing.T) {
	voters := []uint64{replica1, replica2, replica3}
	var rounds confirmationRounds
	rounds.abandon()
	for index := range maxRoundCount + 1 {
		rounds.requestRound()
		requireEqual(t, "maybeStartRound", rounds.maybeStartRound(replica1, voters), index < maxRoundCount)
	}
	rounds.recordAnswer(replica4, 3, voters)
	rounds.recordAnswer(replica2, maxRoundCount+1, voters)
	requireEqual(t, "confirmed by a learner or for a round that has not started", rounds.confirmed, 0)
	rounds.recordAnswer(replica2, 3, voters)
	requireEqual(t, "confirmed by a voter", rounds.confirmed, 3)
	rounds.abandon()
	rounds.recordAnswer(replica2, maxRoundCount, voters)
	rounds.recordAnswer(replica3, maxRoundCount, voters)
	requireEqual(t, "confirmed after a change of leadership", rounds.confirmed, 3)
}
