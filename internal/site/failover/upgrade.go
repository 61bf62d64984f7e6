package failover

import (
	"errors"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (t *transition) raiseVersion(target version.Deployment) {
	if t.state.DeploymentVersion < uint32(target) {
		t.edit().DeploymentVersion = uint32(target)
	}
}

// chooseFirstVersion runs when a new primary starts to serve. It has no data that a rollback would have to keep.
func (t *transition) chooseFirstVersion() {
	t.raiseVersion(t.Nodes.LowestVersion)
	t.continueFirstTimeline(t.IsStandbyEmpty)
}

// advanceVersion follows the other site's deployment version.
func (t *transition) advanceVersion() {
	if !t.state.HasStartedShards && t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		t.chooseFirstVersion()
	}
	t.raiseVersion(min(version.Deployment(t.state.Remote.GetDeploymentVersion()), t.Nodes.LowestVersion))
	if !t.isNewSite() {
		// Release 4ec7aff2 can open a migrated directory, and would run at the stored version.
		t.raiseVersion(version.Oldest)
	}
}

// isNewSite reports whether the site has neither served nor heard from one that has. The first release stored no version either.
func (t *transition) isNewSite() bool {
	return t.state.DeploymentVersion == 0 && (t.state.IsAwaitingStandby() || t.getRole().IsStandby() && !t.Shards.HasData)
}

// finalizeUpgrade works in every role with request.Force, so that a site which has lost the other one can have the new version.
func (t *transition) finalizeUpgrade(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	witness := t.Arbiters.Witness
	switch nodes, witnessVersion := t.Nodes, wire.ToDeploymentVersion(witness.GetBinaryVersion()); {
	case t.state.Allows(nodes.HighestVersion):
		return newSuccess("the deployment version is already %d", wire.ToDeploymentVersion(t.state.DeploymentVersion)), nil
	case nodes.LowestVersion < nodes.HighestVersion:
		return nil, TransientError{fmt.Errorf("node %d supports only deployment version %d: restart it with the new binary", nodes.Oldest, nodes.LowestVersion)}
	case witness != nil && witnessVersion < nodes.HighestVersion:
		return nil, TransientError{fmt.Errorf("the witness supports only deployment version %d: restart it with the new binary", witnessVersion)}
	case witness == nil && t.state.Witness != nil && !request.Force:
		return nil, TransientError{errors.New("the witness is silent, so its version is unknown: start it, or pass --force")}
	case len(nodes.Silent) > 0 && !request.Force:
		return nil, TransientError{fmt.Errorf("nodes %v are silent, so their versions are unknown: start or remove them, "+
			"or pass --force, after which they can return only with the new binary", nodes.Silent)}
	case t.getRole() != wire.Role_ROLE_PRIMARY && !request.Force:
		return nil, TransientError{fmt.Errorf("site %q is %s, so it cannot measure the standby's lag: run the command on the primary, or pass --force",
			t.state.Site, describeRole(t.getRole()))}
	case t.state.HasOtherSite() && !t.hasStandbyCaughtUp() && !request.Force:
		return nil, TransientError{errors.New("the standby has not caught up: wait for it, or pass --force")}
	case len(t.state.ListExportHolders()) > 0 && !request.Force:
		return nil, TransientError{fmt.Errorf("nodes %v may hold commits that are not in the reconciliation log yet: "+
			"wait for their export, or pass --force", t.state.ListExportHolders())}
	default:
		t.raiseVersion(nodes.HighestVersion)
		return newSuccess("the deployment version rises to %d, after which no earlier binary can open the data directories", nodes.HighestVersion), nil
	}
}
