package failover

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/version"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// Binaries describes the deployment versions that the nodes of both sites support.
type Binaries struct {
	// Lowest and Highest are among the nodes that have been heard from. OldestNode has Lowest.
	Lowest, Highest version.Deployment
	OldestNode      kv.NodeID
	// SilentNodes are the other members, in the order of wire.SiteState.Members.
	SilentNodes []kv.NodeID
}

func (t *transition) raiseVersion(target version.Deployment) {
	if !t.state.Allows(target) {
		t.edit().DeploymentVersion = uint32(target)
	}
}

// chooseFirstVersion runs when a new primary starts to serve. It has no data that a rollback would have to keep.
func (t *transition) chooseFirstVersion() { t.raiseVersion(t.Binaries.Lowest) }

// advanceVersion follows the other site's deployment version.
func (t *transition) advanceVersion() {
	if t.state.Version == 1 && t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		t.chooseFirstVersion()
	}
	t.raiseVersion(min(wire.ToDeploymentVersion(t.state.Remote.GetDeploymentVersion()), t.Binaries.Lowest))
}

func (t *transition) finalizeUpgrade(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requirePrimary(); err != nil {
		return nil, err
	}
	switch binaries := t.Binaries; {
	case t.state.Allows(binaries.Highest):
		return newSuccess("the deployment version is already %d", wire.ToDeploymentVersion(t.state.DeploymentVersion)), nil
	case binaries.Lowest < binaries.Highest:
		return nil, TransientError{fmt.Errorf("node %d supports only deployment version %d: restart it with the new binary", binaries.OldestNode, binaries.Lowest)}
	case len(binaries.SilentNodes) > 0 && !request.Force:
		return nil, TransientError{fmt.Errorf("nodes %v are silent, so their versions are unknown: start or remove them, "+
			"or pass --force, after which they can return only with the new binary", binaries.SilentNodes)}
	default:
		t.raiseVersion(binaries.Highest)
		return newSuccess("the deployment version rises to %d, after which no earlier binary can open the data directories", binaries.Highest), nil
	}
}
