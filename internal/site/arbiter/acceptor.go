package arbiter

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Acceptor is one process of the witness.
//
// It cannot tell its own disk from an older copy. If it trusted one from before a promotion, it would
// grant leases to the replaced primary. So it abstains until the sites have put its session in the record.
type Acceptor struct {
	session uint64
	// record is never modified.
	record          *wire.ArbiterRecord
	hasBeenEnrolled bool
	// lastGrant is the time of the last lease, and lastReplacedGrant that of the last one for an earlier claim.
	lastGrant, lastReplacedGrant time.Duration
	// fencedClaimID is wire.ArbiterReply.FencedClaimId before fencedUntil.
	fencedClaimID uint64
	fencedUntil   time.Duration
}

// NewAcceptor takes a random session other than zero, and the stored record or nil.
func NewAcceptor(session uint64, stored *wire.ArbiterRecord) *Acceptor {
	return &Acceptor{session: session, record: stored}
}

// IsEnrolled reports whether the process votes.
func (a *Acceptor) IsEnrolled() bool { return a.record.GetWitnessSession() == a.session }

// GetSession returns the value by which a record enrolls the process.
func (a *Acceptor) GetSession() uint64 { return a.session }

// AnswerRequest returns the reply, which must not leave before its record is durable.
func (a *Acceptor) AnswerRequest(request *wire.ArbiterRequest, now time.Duration) *wire.ArbiterReply {
	vote := request.Vote
	// A process that has never voted may drop a higher record, such as an unused claim that an override has passed over.
	isFirstEnrollment := !a.hasBeenEnrolled && vote.GetRecord().GetWitnessSession() == a.session
	if isFirstEnrollment || Compare(vote.GetRecord(), a.record) > 0 {
		a.adoptRecord(vote.Record, now)
	}
	if a.IsEnrolled() && vote.GetProposal() != nil && Compare(vote.Record, a.record) == 0 && !changesWitness(vote) && !isLateClaim(request, now) &&
		isProposerInRecord(vote) {
		a.adoptRecord(vote.Proposal, now)
	}
	reply := &wire.ArbiterReply{
		Record: a.record, LeaderTerm: request.LeaderTerm, SendTime: request.SendTime, Session: a.session,
		ReplacedGrantAgeMs: uint64((now - a.lastReplacedGrant).Milliseconds()), WitnessTime: int64(now),
	}
	if request.AwaitsReinstatement && Compare(vote.GetRecord(), a.record) == 0 {
		a.fencedClaimID, a.fencedUntil = vote.GetClaimId(), now+timing.LinkTimeout
	}
	if now < a.fencedUntil {
		reply.FencedClaimId = a.fencedClaimID
	}
	// The standby may have accepted a pending removal of this witness, and would then not wait for its leases.
	isSettled := Compare(GetLastVote(vote), a.record) == 0
	if request.LeaseEpoch != nil && a.IsEnrolled() && isSettled && isVoteCurrent(vote, a.record) {
		reply.LeaseEpoch, a.lastGrant = new(*request.LeaseEpoch), now
	}
	return reply
}

func (a *Acceptor) adoptRecord(record *wire.ArbiterRecord, now time.Duration) {
	if record.ClaimId != a.record.GetClaimId() {
		a.lastReplacedGrant = a.lastGrant
	}
	a.record, a.fencedUntil = record.CloneVT(), 0
	a.hasBeenEnrolled = a.hasBeenEnrolled || a.IsEnrolled()
}

// isLateClaim reports whether the proposal in request would replace the primary, and may have waited in a connection that was cut.
// Its promotion has then failed, and accepting it would fence a working primary.
func isLateClaim(request *wire.ArbiterRequest, now time.Duration) bool {
	return request.Vote.Proposal.ClaimId != request.Vote.Record.ClaimId && now-time.Duration(request.KnownWitnessTime) > timing.MaxClaimDelay
}

// changesWitness reports whether the proposal in vote changes who votes. Only the other site may accept that. Otherwise
// the standby could learn of a removal and decide alone, while the primary has yielded and goes on with this witness.
func changesWitness(vote *wire.ArbiterVote) bool {
	return vote.Proposal.WitnessSession != vote.Record.WitnessSession
}

// isProposerInRecord is false if the proposal in vote would replace the primary, and comes from an instance that vote.Record does not name.
// `standby attach` may have replaced that instance, whose successor knows nothing of the proposal and goes on granting leases.
func isProposerInRecord(vote *wire.ArbiterVote) bool {
	proposerID := vote.Proposal.PrimaryInstanceId
	if isReinstatement := vote.Proposal.ClaimId != vote.ClaimId; isReinstatement {
		proposerID = vote.Proposal.StandbyInstanceId
	}
	return vote.Proposal.ClaimId == vote.Record.ClaimId || NamesInstance(vote.Record, proposerID)
}
