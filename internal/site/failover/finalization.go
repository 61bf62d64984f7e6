package failover

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// finalizeBothSites succeeds once the other site has confirmed the deployment version, because a promotion follows the rules of
// the promoted site's version. The refusal comes with the state that raises the version, and the request is then repeated.
func (t *transition) finalizeBothSites(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	procedure, err := t.finalizeUpgrade(request)
	if err != nil || request.DryRun || t.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY {
		return procedure, err
	}
	local, remote := wire.ToDeploymentVersion(t.state.DeploymentVersion), wire.ToDeploymentVersion(t.state.Remote.GetDeploymentVersion())
	if remote >= local {
		return newSuccess("the deployment version is %d on both sites, and no earlier binary can open the data directories", local), nil
	}
	warning := fmt.Sprintf("until the other site has confirmed it, a promotion may follow the rules of version %d", remote)
	if request.Force {
		procedure.Message += "; " + warning
		return procedure, nil
	}
	condition := "the link works"
	if t.Nodes.LowestVersion < local {
		condition = fmt.Sprintf("node %d runs the new binary", t.Nodes.Oldest)
	}
	return nil, TransientError{fmt.Errorf("site %q has deployment version %d, but %s: repeat the command once %s", t.state.Site, local, warning, condition)}
}
