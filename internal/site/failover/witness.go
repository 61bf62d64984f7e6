package failover

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

var errWitnessNeedsBothSites = TransientError{errors.New("the other site does not answer, and a change of the witness needs both sites")}

// addWitness records the address. maintainRecord then enrolls the process that answers there.
func (t *transition) addWitness(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	address := request.Witness.GetPeerAddress()
	if address == "" {
		return nil, errors.New("the request has no witness.peer_address")
	}
	switch err := t.changeWitness(request.Witness, request.DryRun); {
	case err != nil:
		return nil, err
	case t.getRecord() == nil:
		return newSuccess("the witness is at %s; it votes once the deployment has a standby", address), nil
	case !request.DryRun && !t.isWitnessVoting():
		return nil, TransientError{fmt.Errorf("the sites have recorded the witness at %s, but could not enroll it: "+
			"they do once it and both of them answer, and have no witness until then", address)}
	default:
		return newSuccess("the witness at %s votes; any two of it and the sites decide who is the primary", address), nil
	}
}

func (t *transition) removeWitness(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.changeWitness(nil, request.DryRun); err != nil {
		return nil, err
	}
	return newSuccess("the deployment has no witness, so continuing without a site can need the operator's statement that it is stopped"), nil
}

// changeWitness returns an error until the record has address. That takes the standby's vote, unless this site is the only arbiter.
func (t *transition) changeWitness(address *pb.WitnessAddress, isDryRun bool) error {
	if err := t.requirePrimary(); err != nil {
		return err
	}
	t.maybeCreateRecord()
	switch {
	case proto.Equal(t.state.Witness, address):
		return nil
	case t.state.IsAwaitingStandby():
		return TransientError{errors.New(wire.AwaitingStandbyReason)}
	case t.getRecord() != nil && !t.isPrimaryAlone() && (t.LinkSilence >= timing.PrimarySilenceTimeout || t.Arbiters.IsLinkOneWay):
		// The witness grants no lease while its removal is pending, so an unanswered proposal would stop this site.
		return errWitnessNeedsBothSites
	case !t.isPrimaryAlone() && !t.maySitesDecide():
		return TransientError{errStandbyWithoutVote}
	case t.getRecord() == nil || isDryRun:
		t.edit().Witness = address.CloneVT()
		return nil
	case t.Arbiters.AwaitsRemoteReply && t.getProposal() == nil && !t.isPrimaryAlone():
		return errWitnessNeedsBothSites
	}
	t.requestChange(func(record *wire.ArbiterRecord) { record.Witness, record.WitnessSession = address.CloneVT(), 0 })
	return TransientError{errors.New("the other site has not voted for the change of the witness yet, which takes effect when it does")}
}

// mayEnrollSealedWitness reports whether this primary may enroll the restarted witness without its standby.
//
// The seal proves that the enrolled process has ended without accepting a claim. A standby has no such right, so a
// copy of the sealed disk cannot vote with both sites. An override needs this site to have stopped, which it has not.
func (t *transition) mayEnrollSealedWitness() bool {
	witness, record := t.Arbiters.Witness, t.getRecord()
	isSuccessor := record.HasEnrolledWitness() && witness.GetSealedSession() == record.WitnessSession && arbiter.Compare(witness.Record, record) == 0
	return isSuccessor && t.Arbiters.HasRunSinceGrant && !t.isChangingWitness()
}

// mayDropSilentWitness reports whether the standby would vote to go on without a witness that does not answer.
// Under a lifted limit, this site then grants its own leases, and enrolls the witness again when it returns.
func (t *transition) mayDropSilentWitness() bool {
	isSilent := t.Arbiters.Witness == nil && t.LeadershipTime >= timing.ControlWarmUpTime
	return isSilent && t.LinkSilence < timing.PrimarySilenceTimeout && t.Arbiters.HasRecentGrant
}

// requireLeasesWithoutStandby returns an error until a primary whose record lifts the limit would serve while its standby is down.
// An operator suspends the standby in order to stop it, and a silent witness would then leave nobody to grant a lease.
func (t *transition) requireLeasesWithoutStandby() error {
	record := t.getRecord()
	if !record.HasEnrolledWitness() || t.isWitnessVoting() && arbiter.Compare(t.Arbiters.Witness.Record, record) == 0 {
		return nil
	}
	if t.mayDropSilentWitness() {
		t.requestChange(func(record *wire.ArbiterRecord) { record.WitnessSession = 0 })
	}
	return errAwaitingWitness
}
