package failover

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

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
	return newSuccess("the deployment has no witness, so continuing without a site can need --allow-unreported-loss"), nil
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
	case !t.state.Allows(version.V4):
		return errors.New("a witness needs deployment version 4: run `plimsoll upgrade finalize`")
	case t.getRecord() != nil && !t.isPrimaryAlone() && t.LinkSilence >= timing.PrimarySilenceTimeout:
		// The witness grants no lease while its removal is pending, so an unanswered proposal would stop this site.
		return TransientError{errors.New("the other site does not answer, and a change of the witness needs both sites")}
	case t.getRecord() == nil || isDryRun:
		t.edit().Witness = address.CloneVT()
		return nil
	}
	t.requestChange(func(record *wire.ArbiterRecord) { record.Witness, record.WitnessSession = address.CloneVT(), 0 })
	return TransientError{errors.New("the other site has not voted for the change of the witness yet, which takes effect when it does")}
}
