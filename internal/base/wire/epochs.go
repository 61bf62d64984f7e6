package wire

import (
	"iter"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func init() { register[EpochRelayRequest](ToGateway, ControlLane) }

// Kind implements Message.
func (*EpochRelayRequest) Kind() Kind { return 219 }

// EpochResponses are the responses to one epoch fetch.
type EpochResponses []*EpochResponse

// AddResponse returns the leader's response once a majority of its voters has
// reported no higher term, and nil until then. Every response was created after
// the fetch began, so no later leader had issued an epoch by then.
func (responses *EpochResponses) AddResponse(response *EpochResponse) *EpochResponse {
	// Within a term, a leader's later response may name other voters, so it replaces the earlier one.
	index := slices.IndexFunc(*responses, func(known *EpochResponse) bool {
		return known.ReplicaId == response.ReplicaId && known.Term == response.Term
	})
	if index < 0 {
		*responses = append(*responses, response)
	} else if response.Epoch > (*responses)[index].Epoch {
		(*responses)[index] = response
	}
	for _, leader := range *responses {
		if leader.Epoch != 0 && responses.countConfirmations(leader) > len(leader.Voters)/2 {
			return leader
		}
	}
	return nil
}

func (responses *EpochResponses) countConfirmations(leader *EpochResponse) (count int) {
	for _, voter := range leader.Voters {
		if slices.ContainsFunc(*responses, func(response *EpochResponse) bool {
			return response.ReplicaId == voter && response.Term <= leader.Term
		}) {
			count++
		}
	}
	return count
}

// ListEpochResponders iterates over the nodes that get an EpochRequest. voters is from the latest
// response of a sequencer. While the control group moves, some of them are outside its placement.
func (s *SiteState) ListEpochResponders(voters []uint64) iter.Seq[kv.NodeID] {
	return func(yield func(kv.NodeID) bool) {
		placed := s.GetControl().GetNodes()
		for _, node := range placed {
			if !yield(kv.NodeID(node)) {
				return
			}
		}
		for _, voter := range voters {
			if node := kv.NodeOfReplica(voter); !slices.Contains(placed, uint32(node)) && s.FindMember(uint32(node)) != nil && !yield(node) {
				return
			}
		}
	}
}

// CanLead reports whether peer is neither dead nor draining. l may be nil.
func (l *Liveness) CanLead(peer kv.NodeID) bool {
	return !slices.Contains(l.GetDead(), uint32(peer)) && !slices.Contains(l.GetDrainingPeers(), uint32(peer))
}
