package sim

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const excusedAbortCount = "commit that an uninformed former majority has denied"

func newFormerMajorityLoss(majority []*machine) *historyLoss {
	return &historyLoss{survivor: east, isSplit: true, formerMajority: majority, announcedVersions: map[*machine]uint64{}}
}

// recordAnnouncedVersion takes each message that reaches receiver.
func (loss *historyLoss) recordAnnouncedVersion(receiver *machine, message wire.Message) {
	if loss == nil || !slices.Contains(loss.formerMajority, receiver) {
		return
	}
	switch versions := loss.announcedVersions; message := message.(type) {
	case *wire.Heartbeat:
		versions[receiver] = max(versions[receiver], message.StateVersion)
	case *wire.SiteUpdate:
		versions[receiver] = max(versions[receiver], message.StateVersion, message.State.GetVersion())
	}
}

// isUninformedFormerMajority is the failure model's denial of a commit after an unnoticed revert. The node of c must have been rolled
// back and have heard of no later state, and the transaction must write to a shard that has left a rolled-back majority.
func (s *simulation) isUninformedFormerMajority(c *call) bool {
	loss := s.faults.historyLoss
	if loss == nil || c.transaction.commitTimestamp == 0 || !slices.Contains(loss.formerMajority, c.machine) {
		return false
	}
	known, current := c.machine.instance.gatewayState, s.monitor.siteStates[east]
	return loss.announcedVersions[c.machine] <= known.Version && slices.ContainsFunc(c.transaction.request.Mutations, func(mutation *pb.Mutation) bool {
		shard, formerCount := kv.ShardOfKey(mutation.Key, len(known.Shards)), 0
		for _, m := range loss.formerMajority {
			if id := uint32(m.settings.ID); slices.Contains(known.Shards[shard].Nodes, id) && !slices.Contains(current.Shards[shard].Nodes, id) {
				formerCount++
			}
		}
		return 2*formerCount > len(known.Shards[shard].Nodes)
	})
}
