package control

import (
	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/membership"
)

// NewInitialState returns the state with which site starts. It depends only on
// deployment, which must be valid and contain site, so all nodes derive the same
// state and both sites the same first timeline.
func NewInitialState(deployment *config.Config, site string) *wire.SiteState {
	timeline := max(xxhash.Sum64String(deployment.DeploymentID), 1)
	state := &wire.SiteState{
		Version:   wire.InitialStateVersion,
		Site:      site,
		Mode:      &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: timeline},
		Timelines: []*wire.Timeline{{Id: timeline}},
		Witness:   deployment.Witness.GetAddress(),
	}
	for _, settings := range deployment.Sites {
		for _, node := range deployment.InitialMembersOf(settings.Name) {
			state.Members = append(state.Members, NewMember(node))
		}
		if settings.Name != site {
			continue
		}
		state.ReplicaCount = uint32(settings.ReplicaCount)
		if settings.Role == config.Standby {
			state.Mode.Role = wire.Role_ROLE_STANDBY
		}
	}
	if len(deployment.Sites) == 1 {
		state.LimitState, state.LimitLiftedReason = wire.LimitState_LIMIT_NO_STANDBY, "the deployment has no standby site"
	} else if state.Mode.Role == wire.Role_ROLE_PRIMARY {
		state.LimitState = wire.LimitState_LIMIT_AWAITING_STANDBY
	}
	membership.PlaceGroups(state, deployment.ShardCount)
	return state
}

// NewMember returns the membership record of node.
func NewMember(node config.Node) *wire.Member {
	return &wire.Member{
		Id:                uint32(node.ID),
		Site:              node.Site,
		PeerAddress:       node.PeerAddress,
		RemotePeerAddress: node.PeerAddressFrom(""),
		ClientAddress:     node.ClientAddress,
		FailureDomain:     node.FailureDomain,
	}
}
