package arbiter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	session   = 7
	eastClaim = 11
	westClaim = 13
)

// newRacingSites returns a primary that proposes a lift, and a standby that proposes its claim.
func newRacingSites() (east, west *wire.Arbitration) {
	record := &wire.ArbiterRecord{Term: 1, Generation: 2, ClaimId: eastClaim, WitnessSession: session}
	east, west = &wire.Arbitration{Record: record, ClaimId: eastClaim}, &wire.Arbitration{Record: record, ClaimId: westClaim}
	east.Proposal = NewSuccessor(east, func(record *wire.ArbiterRecord) { record.IsLimitLifted = true })
	west.Proposal = NewSuccessor(west, func(record *wire.ArbiterRecord) { record.Term, record.ClaimId = 2, westClaim })
	return east, west
}

func requestLease(acceptor *Acceptor, site *wire.Arbitration, now time.Duration) *wire.ArbiterReply {
	return acceptor.AnswerRequest(&wire.ArbiterRequest{Vote: GetVote(site), LeaseEpoch: new(uint64(1)), KnownWitnessTime: int64(now)}, now)
}

func TestWitnessAcceptsFirstProposalOnly(t *testing.T) {
	east, west := newRacingSites()
	for _, order := range [][]*wire.Arbitration{{east, west}, {west, east}} {
		acceptor := NewAcceptor(session, nil)
		for _, site := range order {
			require.Zero(t, Compare(order[0].Proposal, requestLease(acceptor, site, 0).Record))
		}
	}
}

func TestWitnessReportsLastGrantToReplacedPrimary(t *testing.T) {
	east, west := newRacingSites()
	east.Proposal = nil
	acceptor := NewAcceptor(session, nil)
	require.NotNil(t, requestLease(acceptor, east, 3*time.Second).LeaseEpoch)
	Adopt(west, requestLease(acceptor, west, 4*time.Second).Record)
	require.Nil(t, requestLease(acceptor, east, 5*time.Second).LeaseEpoch)
	require.NotNil(t, requestLease(acceptor, west, 6*time.Second).LeaseEpoch)
	require.EqualValues(t, 4000, requestLease(acceptor, west, 7*time.Second).ReplacedGrantAgeMs)
}

func TestRestartedWitnessAbstains(t *testing.T) {
	east, _ := newRacingSites()
	reply := requestLease(NewAcceptor(session+1, east.Record), east, 0)
	require.Nil(t, reply.LeaseEpoch)
	require.Zero(t, Compare(east.Record, reply.Record))
}

func TestPrimaryYieldsToClaim(t *testing.T) {
	east, west := newRacingSites()
	claim, acceptor := west.Proposal, NewAcceptor(session, nil)
	requestLease(acceptor, east, 0)
	require.Nil(t, FindDecision(west, GetVote(east)))
	Adopt(east, FindDecision(east, GetVote(west)))
	Adopt(west, FindDecision(west, GetVote(east)))
	for _, site := range []*wire.Arbitration{east, west} {
		require.Nil(t, site.Proposal)
		require.Zero(t, Compare(claim, site.Record))
		require.Zero(t, Compare(claim, requestLease(acceptor, site, 0).Record))
	}
}

func TestSiteGrantsLeaseOnlyForCurrentVote(t *testing.T) {
	east, west := newRacingSites()
	state := &wire.SiteState{Arbitration: west}
	require.False(t, MayGrantLease(state, GetVote(east)), "during a claim")
	Adopt(west, east.Proposal)
	require.True(t, MayGrantLease(state, GetVote(east)), "for a proposal that the standby has accepted")
	east.Proposal = nil
	require.False(t, MayGrantLease(state, GetVote(east)), "for an outdated record")
}

func TestRemovalOfWitnessNeedsOtherSiteAndYieldsToClaim(t *testing.T) {
	east, west := newRacingSites()
	east.Proposal.WitnessSession = 0
	reply := requestLease(NewAcceptor(session, nil), east, 0)
	require.Nil(t, reply.LeaseEpoch)
	require.Zero(t, Compare(east.Record, reply.Record))
	require.Nil(t, FindDecision(west, GetVote(east)))
	require.Zero(t, Compare(west.Proposal, FindDecision(east, GetVote(west))))
}

func TestWitnessAcceptsOnlyProposerInRecord(t *testing.T) {
	const eastID, westID, northID = 3, 5, 9
	for _, isReinstatement := range []bool{false, true} {
		for standbyID, isAccepted := range map[uint64]bool{westID: true, northID: false, 0: false} {
			_, west := newRacingSites()
			west.Record.PrimaryInstanceId, west.Record.StandbyInstanceId = eastID, standbyID
			west.Proposal.PrimaryInstanceId, west.Proposal.StandbyInstanceId = westID, eastID
			if isReinstatement {
				west.ClaimId, west.Proposal.PrimaryInstanceId, west.Proposal.StandbyInstanceId = 0, eastID, westID
			}
			record := requestLease(NewAcceptor(session, nil), west, 0).Record
			require.Equal(t, isAccepted, Compare(west.Proposal, record) == 0, "standby %d, isReinstatement %v", standbyID, isReinstatement)
		}
	}
}
