package recovery

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// orderScope limits an operator's order to the loss that preceded it. Otherwise
// a later partition would look like that loss, and the minority would recover the group.
type orderScope struct {
	receivedAt time.Duration
	// returnedNodes are the lost nodes that have been heard since.
	returnedNodes []kv.NodeID
	groups        map[kv.ShardID]groupScope
}

// groupScope has the last index and the voters that a replica had at its first poll under the order.
type groupScope struct {
	lastIndex uint64
	voters    []uint64
	// isExcluded means that the group has had a majority since, so the lost nodes may host new voters.
	isExcluded bool
}

// ReceiveOrder starts or renews an operator's order. A renewal keeps the exclusions.
func (s *Site) ReceiveOrder(order *wire.QuorumRecoveryOrder, now time.Duration) {
	if order.IsNew || now >= s.OrderExpiry {
		s.order = orderScope{receivedAt: now, groups: map[kv.ShardID]groupScope{}}
	}
	s.LostNodes, s.OrderExpiry = order.LostNodes, now+timing.QuorumRecoveryOrderLifetime
}

// RecordContact makes surveys wait for node again, if the order declares it lost.
// A message within timing.FailureDetectionTime of the order may have been sent before the loss.
func (s *Site) RecordContact(node kv.NodeID, now time.Duration) {
	if now < s.OrderExpiry && now >= s.order.receivedAt+timing.FailureDetectionTime && s.isDeclaredLost(node) {
		s.order.returnedNodes = append(s.order.returnedNodes, node)
	}
}

// ExcludeFromOrder ends the current order, if any, for group.
func (s *Site) ExcludeFromOrder(group kv.ShardID, now time.Duration) {
	if now < s.OrderExpiry {
		s.order.groups[group] = groupScope{isExcluded: true}
	}
}

// UpdateOrderScope excludes the group once the replica has applied new entries and has other voters,
// as after a recovery by any survivor. A replay of the replica's own log does not count.
func (v *View) UpdateOrderScope() {
	if !v.isRecoveryOrdered() {
		return
	}
	if initial, exists := v.order.groups[v.Group]; !exists {
		v.order.groups[v.Group] = groupScope{lastIndex: v.Last.Index, voters: slices.Clone(v.Applied.Voters)}
	} else if v.Applied.Index > initial.lastIndex && !slices.Equal(v.Applied.Voters, initial.voters) {
		v.ExcludeFromOrder(v.Group, v.Now)
	}
}

func (v *View) isRecoveryOrdered() bool {
	return v.Now < v.OrderExpiry && !v.order.groups[v.Group].isExcluded
}

func (s *Site) isDeclaredLost(node kv.NodeID) bool {
	return slices.Contains(s.LostNodes, uint32(node)) && !slices.Contains(s.order.returnedNodes, node)
}
