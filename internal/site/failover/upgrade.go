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
	target := version.Deployment(t.state.Remote.GetDeploymentVersion())
	if t.Shards.HasData {
		// Release cf0baf1d can open a migrated directory, and would run at the stored version.
		target = max(target, version.Oldest)
	}
	t.raiseVersion(min(target, t.Nodes.LowestVersion))
}

// finalizeUpgrade works in every role, because a site that has lost the other one may need the new version to continue.
func (t *transition) finalizeUpgrade(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	switch nodes := t.Nodes; {
	case t.state.Allows(nodes.HighestVersion):
		return newSuccess("the deployment version is already %d", wire.ToDeploymentVersion(t.state.DeploymentVersion)), nil
	case nodes.LowestVersion < nodes.HighestVersion:
		return nil, TransientError{fmt.Errorf("node %d supports only deployment version %d: restart it with the new binary", nodes.Oldest, nodes.LowestVersion)}
	case len(nodes.Silent) > 0 && !request.Force:
		return nil, TransientError{fmt.Errorf("nodes %v are silent, so their versions are unknown: start or remove them, "+
			"or pass --force, after which they can return only with the new binary", nodes.Silent)}
	case t.getRole() == wire.Role_ROLE_PRIMARY && t.state.IsLimitEnforced() && !t.hasStandbyCaughtUp() && !request.Force:
		// A migrated standby gets its commit digests with its first batches, and version.V4 continues no stream without one.
		return nil, TransientError{errors.New("the standby has not caught up: wait for it, or pass --force, after which it may compare all rows")}
	case len(t.state.ListExportHolders()) > 0 && !request.Force:
		return nil, TransientError{fmt.Errorf("nodes %v may hold commits that are not in the reconciliation log yet: "+
			"wait for their export, or pass --force", t.state.ListExportHolders())}
	default:
		t.raiseVersion(nodes.HighestVersion)
		return newSuccess("the deployment version rises to %d, after which no earlier binary can open the data directories", nodes.HighestVersion), nil
	}
}
