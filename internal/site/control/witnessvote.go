package control

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// witnessExchange carries a leader's vote and lease requests to the witness.
type witnessExchange struct {
	// address is the one that reply has come from.
	address *pb.WitnessAddress
	reply   *wire.ArbiterReply
	// minSendTime excludes the replies that are older than reply, or come from an earlier address.
	minSendTime time.Duration
	nextRequest time.Duration
	// sentVersion is the version of the state in the last request.
	sentVersion uint64
	// directReplyTime is the arrival of the last reply that no peer has relayed, or the first request.
	directReplyTime time.Duration
}

// maybeAskWitness sends the proposal in every lease request. A witness that got the request alone
// could go on granting leases after the standby has accepted its removal, and has been promoted.
func (l *leader) maybeAskWitness() {
	now, state, exchange := l.env.Now(), l.state, &l.leases.witness
	if state.Version == exchange.sentVersion && now < exchange.nextRequest {
		return
	}
	l.followWitnessAddress()
	exchange.sentVersion, exchange.nextRequest = state.Version, now+timing.LeaseRequestInterval
	if state.Witness == nil {
		return
	}
	request := &wire.ArbiterRequest{
		Vote: arbiter.GetVote(state.Arbitration), LeaderTerm: l.term, SendTime: int64(now), Site: state.Site,
		KnownWitnessTime: exchange.reply.GetWitnessTime(), AwaitsReinstatement: failover.AwaitsReinstatement(state),
		InstanceId: state.InstanceId, OtherSite: state.GetOtherSiteName(),
	}
	if state.Mode.Role == wire.Role_ROLE_PRIMARY {
		request.LeaseEpoch = new(l.getLeaseEpoch())
	}
	if failover.HasAbandonedClaim(state) && exchange.reply.GetFencedClaimId() == 0 {
		// It would fence a working primary. For a fenced one it must be decided, because the reinstatement is its successor.
		request.Vote.Proposal = nil
	}
	l.env.Send(kv.WitnessNode, request)
	if now-exchange.directReplyTime >= timing.WitnessRelayDelay && state.Allows(version.V5) {
		for node := range l.detector.ListPeers {
			if !l.detector.IsDead(node) {
				l.env.Send(node, request)
			}
		}
	}
}

func (l *leader) followWitnessAddress() {
	if exchange, address := &l.leases.witness, l.state.Witness; exchange.address == address || proto.Equal(exchange.address, address) {
		exchange.address = address
	} else {
		*exchange = witnessExchange{address: address, minSendTime: l.env.Now(), directReplyTime: l.env.Now()}
	}
}

func (l *leader) receiveWitnessReply(from kv.NodeID, reply *wire.ArbiterReply) {
	exchange, sendTime := &l.leases.witness, time.Duration(reply.SendTime)
	if from == kv.WitnessNode && l.env.Now()-sendTime < timing.LinkTimeout {
		exchange.directReplyTime = l.env.Now()
	}
	if reply.LeaderTerm != l.term || sendTime < exchange.minSendTime || sendTime > l.env.Now() {
		return
	}
	exchange.reply, exchange.minSendTime, l.isStale = reply, sendTime, true
	if reply.LeaseEpoch != nil && reply.Record.GetClaimId() == l.state.Arbitration.GetClaimId() {
		l.recordGrant(*reply.LeaseEpoch)
	}
}

func (l *leader) observeArbiters() failover.Arbiters {
	now := l.env.Now()
	arbiters := failover.Arbiters{HasRecentGrant: now < l.leases.grantRecentUntil, IsRequestPending: now < l.leases.requestPendingUntil}
	arbiters.HasCurrentGrant, arbiters.GrantWaitTime = l.leases.probe.isGrantedAfter(0, now), l.leases.probe.getWaitTime(now)
	arbiters.IsLinkOneWay = l.link.heartbeat.GetLinkSilent()
	// No disk has the progress: a started process gets it only from one that runs.
	arbiters.HasRunSinceGrant = l.progress.LeaseEpoch != 0
	if l.followWitnessAddress(); now-l.leases.witness.minSendTime < timing.LinkTimeout {
		arbiters.Witness = l.leases.witness.reply
	}
	return arbiters
}

// observeRoundTrips completes arbiters for a command that has first arrived at arrivalTime.
func (l *leader) observeRoundTrips(arbiters *failover.Arbiters, arrivalTime time.Duration) {
	echo := l.link.heartbeat.GetEchoedStamp()
	hasEcho := echo.GetTerm() == l.term && time.Duration(echo.GetTimeNs()) >= arrivalTime
	arbiters.AwaitsRemoteReply = !hasEcho && l.isStampingHeartbeats()
	arbiters.AwaitsWitnessReply = l.leases.witness.minSendTime < arrivalTime
}

func (l *leader) isStampingHeartbeats() bool {
	return l.state.Mode.Role == wire.Role_ROLE_PRIMARY && l.state.Allows(version.V5)
}
