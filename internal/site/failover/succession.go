package failover

import (
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// The record's standby has a vote because it can be promoted. One that has lost a shard's only replica to a new
// instance cannot, so the primary needs no second arbiter to replace it (A8). control/succession.go builds that proof.

// maybeRecordFormerSummary precedes the replacement of the other site's summary with t.Remote.
func (t *transition) maybeRecordFormerSummary() {
	former, site := t.state.Remote, t.state.Arbitration
	isReplaced := former.GetInstanceId() != t.Remote.InstanceId && former.GetInstanceId() == t.getRecord().GetStandbyInstanceId()
	if isReplaced && t.getRecord() != nil && former.GetVersion() != site.FormerSummaryVersion {
		t.editArbitration().FormerSummaryVersion = former.GetVersion()
	}
}

func (t *transition) maybeAdmitSuccessor() {
	record, succession := t.getRecord(), t.Remote.GetVote().GetSuccession()
	if succession == nil || succession.NeededNode != 0 || t.Remote.Role != wire.Role_ROLE_STANDBY || record.PrimaryInstanceId != t.state.InstanceId {
		return
	}
	if succession.PredecessorId == record.StandbyInstanceId && t.state.Arbitration.FormerSummaryVersion <= succession.SummaryVersion {
		t.adoptRecord(arbiter.NewSuccessor(t.state.Arbitration, func(record *wire.ArbiterRecord) { record.StandbyInstanceId = t.Remote.InstanceId }))
	}
}
