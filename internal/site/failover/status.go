package failover

import (
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// singleReplicaAdvice starts the last part of the result of a promotion.
const singleReplicaAdvice = "; the site has one replica per shard, so "

// DescribePromotionObstacle returns why a standby's data would make it refuse a forced promotion, or "".
func DescribePromotionObstacle(state *wire.SiteState, observation Observation) string {
	if state.Mode.Role != wire.Role_ROLE_STANDBY {
		return ""
	}
	if err := (&transition{Observation: observation, state: state}).requirePromotable(); err != nil {
		return err.Error()
	}
	return ""
}

// IsStandbyWithoutVote reports whether the site is a primary whose standby is a new instance, and no arbiter can put that in the record.
func IsStandbyWithoutVote(state *wire.SiteState, observation Observation) bool {
	return state.Mode.Role == wire.Role_ROLE_PRIMARY && (&transition{Observation: observation, state: state}).lacksArbiterForNewStandby()
}

// DescribeSiteProcedure returns the latest site procedure, or nil, without advice that no longer applies.
func DescribeSiteProcedure(state *wire.SiteState) *pb.Procedure {
	message, _, hasAdvice := strings.Cut(state.SiteProcedure.GetMessage(), singleReplicaAdvice)
	if !hasAdvice || state.ReplicaCount == 1 && state.Mode.Role == wire.Role_ROLE_PRIMARY {
		return state.SiteProcedure
	}
	procedure := state.SiteProcedure.CloneVT()
	procedure.Message = message
	return procedure
}
