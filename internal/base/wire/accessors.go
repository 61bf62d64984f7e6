package wire

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// TxnID returns the ID of the transaction.
func (m *Prepare) TxnID() kv.TxnID { return kv.TxnID{High: m.IdHigh, Low: m.IdLow} }

// TxnID returns the ID of the transaction.
func (m *Query) TxnID() kv.TxnID { return kv.TxnID{High: m.IdHigh, Low: m.IdLow} }

// TxnID returns the ID of the transaction.
func (m *Vote) TxnID() kv.TxnID { return kv.TxnID{High: m.IdHigh, Low: m.IdLow} }

// TxnID returns the ID of the transaction.
func (m *Decide) TxnID() kv.TxnID { return kv.TxnID{High: m.IdHigh, Low: m.IdLow} }

// TxnID returns the ID of the transaction.
func (m *InDoubt) TxnID() kv.TxnID { return kv.TxnID{High: m.IdHigh, Low: m.IdLow} }

// IsPrimary reports whether role is ROLE_PRIMARY or ROLE_FENCED_PRIMARY.
func (role Role) IsPrimary() bool {
	return role == Role_ROLE_PRIMARY || role == Role_ROLE_FENCED_PRIMARY
}

// IsStandby reports whether role is ROLE_STANDBY or ROLE_FENCED_STANDBY.
func (role Role) IsStandby() bool {
	return role == Role_ROLE_STANDBY || role == Role_ROLE_FENCED_STANDBY
}

// ToSiteRole returns the role as the public API names it.
func (role Role) ToSiteRole() pb.SiteRole {
	switch role {
	case Role_ROLE_PRIMARY:
		return pb.SiteRole_PRIMARY
	case Role_ROLE_STANDBY:
		return pb.SiteRole_STANDBY
	case Role_ROLE_UNSPECIFIED:
		return pb.SiteRole_SITE_ROLE_UNSPECIFIED
	default:
		return pb.SiteRole_FENCED
	}
}

// IsAwaitingStandby reports whether the site is a newly initialized primary that its standby has not confirmed as new.
func (state *SiteState) IsAwaitingStandby() bool {
	return state.GetLimitState() == LimitState_LIMIT_AWAITING_STANDBY
}

// AwaitingStandbyReason explains why such a primary serves nothing.
const AwaitingStandbyReason = "the site is newly initialized and has not heard from its standby that it holds no earlier primary's commits; " +
	"start all of the standby's nodes or, if the deployment is new, run `plimsoll standby suspend`"

// InitialStateVersion is the SiteState.Version that `init` writes.
const InitialStateVersion = 1

// ListLocalNodes returns the members of the state's own site.
func (state *SiteState) ListLocalNodes() []kv.NodeID { return state.listNodes(true) }

// ListRemoteNodes returns the members of the other site.
func (state *SiteState) ListRemoteNodes() []kv.NodeID { return state.listNodes(false) }

func (state *SiteState) listNodes(local bool) []kv.NodeID {
	var nodes []kv.NodeID
	for _, member := range state.GetMembers() {
		if (member.Site == state.Site) == local {
			nodes = append(nodes, kv.NodeID(member.Id))
		}
	}
	return nodes
}

// LostSourceID identifies a shard of either site. It is another source while its base is stale.
type LostSourceID struct {
	Shard             uint32
	IsRemote, IsStale bool
}

// ID returns the shard that source describes.
func (source *LostSource) ID() LostSourceID {
	return LostSourceID{source.Shard, source.Remote, source.BaseStale}
}
