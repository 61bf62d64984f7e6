package adminclient

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// SuspensionRecord evaluates the other site's replies to RECORD_SUSPENSION. A node without a control leader
// answers from a state of any age, so each reply is compared with what the announcing site knows.
type SuspensionRecord struct {
	// Refusal is a reply that shows that the other site is or becomes the primary, or nil.
	Refusal *plimsollv1.Procedure

	own                          *plimsollv1.SiteStatus
	announcementID, knownVersion uint64
	// ownInstanceID asks for the vote of instanceID.
	ownInstanceID, instanceID uint64
	isReplicated              bool
	// recordingIDs has the instance of each node that has recorded the suspension.
	recordingIDs []uint64
	// localNodes have answered without a control leader. They must cover half of each of voterSets.
	localNodes []uint32
	voterSets  [][]uint32
	failure    error
}

// NewSuspensionRecord takes the status of the announcing site, and its refusal with an AnnouncementId.
func NewSuspensionRecord(own *plimsollv1.SiteStatus, announcement *plimsollv1.Procedure) *SuspensionRecord {
	return &SuspensionRecord{
		own: own, knownVersion: announcement.SummaryVersion, ownInstanceID: announcement.InstanceId, instanceID: announcement.OtherInstanceId,
		voterSets: [][]uint32{announcement.ControlVoters}, announcementID: announcement.AnnouncementId,
		failure: errors.New("no node of the other site has replied"),
	}
}

// NewRequest returns the request for each node of the other site.
func (r *SuspensionRecord) NewRequest(isDryRun bool) *plimsollv1.ProcedureRequest {
	return &plimsollv1.ProcedureRequest{
		Kind: plimsollv1.ProcedureKind_RECORD_SUSPENSION, DryRun: isDryRun, ExpectedInstanceId: r.instanceID, SuspendingInstanceId: r.ownInstanceID,
	}
}

// Add takes the result of RECORD_SUSPENSION on the node whose status is node.
func (r *SuspensionRecord) Add(node *plimsollv1.SiteStatus, reply *plimsollv1.Procedure, err error) {
	switch {
	case r.Refusal != nil:
	case reply.GetNeedsOverride():
		r.failure = fmt.Errorf("node %d reports that %s", node.NodeId, reply.Message)
	case err != nil:
		r.failure = fmt.Errorf("node %d of the other site: %s", node.NodeId, status.Convert(err).Message())
	case reply.State == plimsollv1.Procedure_FAILED && r.showsReplacement(node, reply):
		r.Refusal, r.failure = reply, fmt.Errorf("node %d reports that %s", node.NodeId, reply.Message)
	case reply.State == plimsollv1.Procedure_FAILED:
		r.failure = fmt.Errorf("node %d of the other site has an outdated state or binary (%s)", node.NodeId, reply.Message)
	case len(reply.ControlVoters) == 0:
		r.isReplicated, r.recordingIDs = true, append(r.recordingIDs, reply.InstanceId)
	default:
		r.recordingIDs = append(r.recordingIDs, reply.InstanceId)
		r.localNodes, r.voterSets = append(r.localNodes, node.NodeId), append(r.voterSets, reply.ControlVoters)
	}
}

func (r *SuspensionRecord) showsReplacement(node *plimsollv1.SiteStatus, refusal *plimsollv1.Procedure) bool {
	// A binary that does not know the procedure sets no version.
	isCurrent := refusal.SummaryVersion != 0 && (refusal.SummaryVersion >= r.knownVersion || node.ControlLeader != 0)
	isFormerPrimary := node.Role == plimsollv1.SiteRole_PRIMARY && IsSuperseded(node, []Reply{{Status: r.own}})
	return isCurrent && !isFormerPrimary
}

// AddProof completes request, which follows a successful Check.
func (r *SuspensionRecord) AddProof(request *plimsollv1.ProcedureRequest) {
	request.RecordedAnnouncementId, request.ExpectedInstanceId = r.announcementID, 0
	if instanceIDs := slices.Compact(slices.Clone(r.recordingIDs)); len(instanceIDs) == 1 {
		request.ExpectedInstanceId = instanceIDs[0]
	}
}

// IsFinal reports whether a control leader has replicated the record, or the site has refused it. Further replies are then unnecessary.
func (r *SuspensionRecord) IsFinal() bool { return r.isReplicated || r.Refusal != nil }

// Check returns an error unless the record holds.
func (r *SuspensionRecord) Check() error {
	if r.Refusal != nil || !r.isReplicated && len(r.localNodes) == 0 {
		return r.failure
	}
	for _, voters := range r.voterSets {
		missingVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint32) bool { return slices.Contains(r.localNodes, voter) })
		if !r.isReplicated && len(missingVoters) > len(voters)/2 {
			return fmt.Errorf("of the other site's control nodes %v, %v have not recorded the suspension", voters, missingVoters)
		}
	}
	return nil
}
