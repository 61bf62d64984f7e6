package failover

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// maxInstanceCount bounds each list of instances in a wire.Attachment.
const maxInstanceCount = 16

// IsAttached reports whether heartbeat comes from the other site of state, and not from one that
// has been replaced or never attached. heartbeat must have a whole summary.
func IsAttached(state *wire.SiteState, heartbeat *wire.CrossSiteHeartbeat) bool {
	remoteMembers := state.ListMembers(false)
	if len(remoteMembers) == 0 || remoteMembers[0].Site != heartbeat.Site {
		return false
	}
	attachment, instanceID := state.Attachment, heartbeat.Summary.InstanceId
	member := state.FindMember(heartbeat.Sender.GetId())
	isMember := member.GetSite() == heartbeat.Site
	hasMemberAddress := isMember && member.RemotePeerAddress == heartbeat.Sender.RemotePeerAddress
	switch {
	case heartbeat.Summary.Role.IsStandby() && state.IsReplaced(kv.NodeID(heartbeat.Sender.GetId())) && heartbeat.Summary.Version <= state.Remote.GetVersion():
		// Nodes that were removed while they were down can form a majority of the control group that they remember.
		return false
	case instanceID != 0 && instanceID == attachment.GetInstanceId():
		// The sender may have joined that site during an outage of the link.
		return true
	case slices.Contains(attachment.GetReplacedInstanceIds(), instanceID):
		// The operator may have attached the same site again.
		return hasMemberAddress && attachment.InstanceId == 0
	case slices.Contains(attachment.GetFormerInstanceIds(), instanceID):
		// Disks that were taken for lost may return, but not beside new machines with their node IDs.
		return hasMemberAddress
	default:
		// A site that has lost all disks has a new instance ID. Only the name identifies one that has
		// never sent an ID.
		return isMember || attachment.GetInstanceId() == 0 && len(attachment.GetReplacedNodes()) == 0
	}
}

// IsSupersededBy reports whether state is a primary's, and an operator has promoted the sender of heartbeat beside it.
// That site becomes the other one even if it is not attached, so that the deployment does not keep two primaries.
func IsSupersededBy(state *wire.SiteState, heartbeat *wire.CrossSiteHeartbeat) bool {
	remote := heartbeat.Summary
	// Without its instance ID and members, the site could not be told from the standby that it displaces.
	if !state.Mode.Role.IsPrimary() || !remote.Role.IsPrimary() || remote.InstanceId == 0 || len(heartbeat.Details.GetMembers()) == 0 {
		return false
	}
	relation, _ := compareHistories(state.Timelines, remote.Timelines)
	isRejected := remote.Timelines[len(remote.Timelines)-1].Id == state.RejectedTimeline
	return relation == descendant || relation == sibling && remote.Role == wire.Role_ROLE_PRIMARY && !isRejected
}

// IsUnlistedPrimary reports whether heartbeat comes from the other site as a primary, on a node that state does not list:
// `init` has recreated an initial member that was removed, or the instance that such a site has displaced has returned.
// It may become the attached site only while that is silent.
func IsUnlistedPrimary(state *wire.SiteState, heartbeat *wire.CrossSiteHeartbeat) bool {
	attachment, remote, sender := state.Attachment, heartbeat.Summary, heartbeat.Sender.GetId()
	remoteMembers := state.ListMembers(false)
	if len(remoteMembers) == 0 || remoteMembers[0].Site != heartbeat.Site || state.FindMember(sender) != nil ||
		!remote.Role.IsPrimary() || remote.Detachment != nil || remote.InstanceId == 0 ||
		attachment.GetInstanceId() == 0 || slices.Contains(attachment.ReplacedInstanceIds, remote.InstanceId) {
		return false
	}
	if slices.Contains(attachment.FormerInstanceIds, remote.InstanceId) {
		relation, _ := compareHistories(state.Timelines, remote.Timelines)
		// A primary keeps an instance that has become its standby.
		return state.Mode.Role.IsStandby() && relation != ancestor || state.Mode.Role.IsPrimary() && state.Remote.GetRole().IsPrimary()
	}
	return slices.Contains(attachment.RemovedNodes, sender)
}

// HasLostAttachment reports whether state lacks the `standby attach` that has attached the sender of heartbeat, which may be nil.
// The site's disks are then older than that command. For two primaries, see IsSupersededBy.
func HasLostAttachment(state *wire.SiteState, heartbeat *wire.CrossSiteHeartbeat) bool {
	remote := heartbeat.GetSummary()
	return remote.GetKnownAttachmentCount() > state.Attachment.GetCount() && isOwnInstance(state, remote.KnownInstanceId) &&
		(state.Mode.Role.IsStandby() || remote.Role.IsStandby()) && !IsAttached(state, heartbeat)
}

// isOwnInstance reports whether instanceID, by which the other site knows this one, is its ID now or the one that its disks were copied with.
func isOwnInstance(state *wire.SiteState, instanceID uint64) bool {
	record := state.GetArbiterRecord()
	return instanceID == state.InstanceId || state.HasCopiedVote && instanceID != 0 && record != nil && arbiter.NamesInstance(record, instanceID)
}

// SummarizeDetachment returns the summary for the site instanceID, which is not attached. A former primary
// fences itself on its timelines. It has no handover that a standby could accept, and no lag limit.
func SummarizeDetachment(state *wire.SiteState, instanceID uint64) *wire.SiteSummary {
	return &wire.SiteSummary{
		Version: state.SummaryVersion, InstanceId: state.InstanceId, Role: state.Mode.Role, Timelines: state.Timelines,
		Control: state.Control, ReplicaCount: state.GetEffectiveReplicaCount(), RemovedNodes: state.RemovedNodes,
		LimitState: wire.LimitState_LIMIT_NO_STANDBY, Detachment: &wire.Detachment{InstanceId: instanceID},
	}
}

// isSameSummary relies on versions, which only one instance's summaries for one receiver have in common.
func isSameSummary(left, right *wire.SiteSummary) bool {
	return right != nil && left.Version == right.Version && left.InstanceId == right.InstanceId && proto.Equal(left.Detachment, right.Detachment)
}

// recordInstance replicates the identity in the other site's summary. An earlier release sends none.
func (t *transition) recordInstance() {
	instanceID, known := t.Remote.GetInstanceId(), t.state.Attachment
	if instanceID == 0 || instanceID == known.GetInstanceId() && slices.Equal(t.Remote.RemovedNodes, known.RemovedNodes) {
		return
	}
	attachment := t.editAttachment()
	if attachment.InstanceId != instanceID {
		attachment.FormerInstanceIds = appendInstanceID(attachment.FormerInstanceIds, attachment.InstanceId)
		if count := t.state.GetStandbyAttachmentCount(); count != 0 {
			attachment.FormerRemoteCount, attachment.FormerCountTimeline = count, t.state.Mode.Timeline
		}
		attachment.RemoteCount = 0
	}
	attachment.InstanceId, attachment.RemovedNodes = instanceID, t.Remote.RemovedNodes
}

// recordAttachmentCounts replicates the other site's wire.Attachment.Count, and recovers this site's own after a rollback.
func (t *transition) recordAttachmentCounts() {
	if t.Remote.GetInstanceId() == 0 || t.Remote.Detachment != nil {
		return
	}
	if t.Remote.AttachmentCount != t.state.Attachment.GetRemoteCount() {
		t.editAttachment().RemoteCount = t.Remote.AttachmentCount
	}
	if isOwnInstance(t.state, t.Remote.KnownInstanceId) && t.Remote.KnownAttachmentCount > t.state.Attachment.GetCount() {
		t.editAttachment().Count = t.Remote.KnownAttachmentCount
	}
}

// replaceRemoteSite revokes the other site's instance, and makes members the other site.
func (t *transition) replaceRemoteSite(members []*wire.Member) {
	state, attachment := t.edit(), t.editAttachment()
	for _, member := range state.ListMembers(false) {
		attachment.ReplacedNodes = append(attachment.ReplacedNodes, member.Id)
	}
	attachment.ReplacedNodes = slices.Compact(slices.Sorted(slices.Values(attachment.ReplacedNodes)))
	attachment.ReplacedInstanceIds, attachment.InstanceId = appendInstanceID(attachment.ReplacedInstanceIds, attachment.InstanceId), 0
	attachment.Count, attachment.RemoteCount = attachment.Count+1, 0
	attachment.ReplicaCount = cmp.Or(state.Remote.GetReplicaCount(), attachment.ReplicaCount)
	// The new site may have received a detachment with the current version.
	state.Members, state.Remote, state.SummaryVersion = slices.Concat(state.ListMembers(true), members), nil, state.Version
}

func (t *transition) editAttachment() *wire.Attachment {
	state := t.edit()
	if state.Attachment == nil {
		state.Attachment = &wire.Attachment{}
	}
	return state.Attachment
}

func appendInstanceID(instanceIDs []uint64, instanceID uint64) []uint64 {
	if instanceID == 0 || slices.Contains(instanceIDs, instanceID) {
		return instanceIDs
	}
	return append(instanceIDs[max(len(instanceIDs)+1-maxInstanceCount, 0):], instanceID)
}

func (t *transition) isDetached() bool { return t.state.Remote.GetDetachment() != nil }

// requireAttachment refuses a change of roles while the other site answers that this one is not attached to it.
func (t *transition) requireAttachment(kind pb.ProcedureKind) error {
	changesRoles := kind == pb.ProcedureKind_SWITCHOVER || kind == pb.ProcedureKind_PROMOTE || kind == pb.ProcedureKind_REJOIN
	if changesRoles && t.isDetached() && t.LinkSilence < timing.LinkTimeout {
		return fmt.Errorf("the other site is running, and site %q is not attached to it: run `plimsoll standby attach` with a configuration file that lists both",
			t.state.Site)
	}
	return nil
}
