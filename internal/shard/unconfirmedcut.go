package shard

import "github.com/jinhai-freight/plimsoll/internal/base/wire"

// A standby shard that has lost its disk is filled up to a cut that was proven for the disk. A primary that has resumed from a
// memory snapshot would fill it with another history than the other shards have, and no digest of the empty shard could differ.
// So a leader serves nothing below a cut that its site has not confirmed, until every shard has answered a challenge (H3).

// maybeChallengeStandbyCut takes an acknowledgment whose history the leader has accepted.
func (s *localShard) maybeChallengeStandbyCut(ack *wire.StreamAck) {
	if ack.MissingCut > max(s.getProgress().GetCut(), s.votes.challengedCut) {
		s.votes.challengedCut, s.votes.challengeRequest = ack.MissingCut, s.env.Random()|1
	}
}

func (s *localShard) awaitsCheckOfStandbyCut() bool {
	return s.votes.challengeRequest != 0 && s.votes.challengedCut > s.getProgress().GetCut()
}
