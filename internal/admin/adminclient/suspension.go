package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// maxAnnouncementAttempts covers an announcement that expires, and a standby whose control leader has just failed.
const maxAnnouncementAttempts = 2

// errReplaced ends a suspension even with AllowUnreportedLoss, because both sites would acknowledge writes.
var errReplaced = errors.New("run `plimsoll rejoin` once the sites can reach each other")

// runWithAnnouncement calls run with request. If site cannot announce over the link that it lifts its lag limit,
// the other site gets the record on the caller's connection. AllowUnreportedLoss is sent only if that fails too.
func runWithAnnouncement(ctx context.Context, config client.Config, site string, request *plimsollv1.ProcedureRequest,
	run func(*plimsollv1.ProcedureRequest) (*plimsollv1.Procedure, error),
) (*plimsollv1.Procedure, error) {
	var replies []Reply
	isSuspension, mayOverride := request.Kind == plimsollv1.ProcedureKind_SUSPEND_STANDBY, request.AllowUnreportedLoss
	if isSuspension {
		replies = FetchAllStatuses(ctx, config)
		if best, isFound := selectBestReply(replies, SiteSelector{Name: site}.matches); isFound && IsSuperseded(best.Status, replies) {
			return nil, fmt.Errorf("a later timeline has replaced site %q: %w", site, errReplaced)
		}
	}
	request = request.CloneVT()
	request.AllowUnreportedLoss = false
	procedure, err := run(request)
	for attempt := 1; procedure.GetAnnouncementId() != 0 && attempt <= maxAnnouncementAttempts; attempt++ {
		if attempt > 1 || replies == nil {
			replies = FetchAllStatuses(ctx, config)
		}
		others := selectOtherSite(replies, site)
		refusal, recordError := recordSuspension(ctx, config, others, request.DryRun)
		switch {
		case recordError == nil:
			request.RecordedAnnouncementId = procedure.AnnouncementId
			procedure, err = run(request)
		case refusal != nil && isSuspension:
			return refusal, fmt.Errorf("%w, so it replaces site %q: %w", recordError, site, errReplaced)
		case refusal != nil || len(others) == 0 || attempt == maxAnnouncementAttempts:
			err, attempt = fmt.Errorf("%w; %w", recordError, err), maxAnnouncementAttempts
		}
	}
	if procedure.GetAnnouncementId() != 0 && mayOverride {
		request.AllowUnreportedLoss = true
		if procedure, err = run(request); err == nil {
			procedure.Message += "; the other site has not been told, so if it is running or was promoted, its loss window can be too short"
		}
	}
	return procedure, err
}

// selectOtherSite returns the replies of the members of the other site of site, the most current first.
func selectOtherSite(replies []Reply, site string) []Reply {
	own, _ := selectBestReply(replies, SiteSelector{Name: site}.matches)
	others := slices.DeleteFunc(slices.Clone(replies), func(reply Reply) bool {
		return reply.Err != nil || reply.Status.Site != own.Status.GetOtherSite() || IsFromNonMember(reply.Status)
	})
	slices.SortStableFunc(others, func(left, right Reply) int { return cmp.Compare(RankStatus(right.Status), RankStatus(left.Status)) })
	return others
}

// recordSuspension runs RECORD_SUSPENSION on nodes until the record holds. refusal is set if their site has refused it.
func recordSuspension(ctx context.Context, config client.Config, nodes []Reply, isDryRun bool) (refusal *plimsollv1.Procedure, _ error) {
	failure := errors.New("no node of the other site has replied")
	var recordedNodes []uint32
	for _, node := range nodes {
		procedure, err := runOnNode(ctx, config, node.Endpoint, &plimsollv1.ProcedureRequest{Kind: plimsollv1.ProcedureKind_RECORD_SUSPENSION, DryRun: isDryRun})
		if err != nil {
			failure = fmt.Errorf("node %d of the other site: %s", node.Status.NodeId, status.Convert(err).Message())
			continue
		}
		if procedure.State == plimsollv1.Procedure_FAILED {
			return procedure, errors.New(procedure.Message)
		}
		recordedNodes = append(recordedNodes, node.Status.NodeId)
		if IsRecordComplete(procedure, recordedNodes) {
			return nil, nil
		}
		failure = fmt.Errorf("of the other site's control nodes %v, only %v have replied", procedure.ControlVoters, recordedNodes)
	}
	return nil, failure
}

// IsRecordComplete reports whether a suspension is recorded once RECORD_SUSPENSION has succeeded on nodes, last with the result record.
func IsRecordComplete(record *plimsollv1.Procedure, nodes []uint32) bool {
	missingVoters := slices.DeleteFunc(slices.Clone(record.ControlVoters), func(voter uint32) bool { return slices.Contains(nodes, voter) })
	return len(missingVoters) <= len(record.ControlVoters)/2
}

func runOnNode(ctx context.Context, config client.Config, endpoint string, request *plimsollv1.ProcedureRequest) (*plimsollv1.Procedure, error) {
	connection, err := Dial(config, endpoint)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.followProcedure(ctx, request, func(*plimsollv1.Procedure) {})
}
