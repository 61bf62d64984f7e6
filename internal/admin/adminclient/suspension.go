package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	// A promotion can find only after its start that nobody answers.
	request.AllowUnreportedLoss, request.EndsStartWait = mayOverride && !isSuspension, mayOverride
	procedure, err := run(request)
	for attempt := 1; procedure.GetAnnouncementId() != 0 && attempt <= maxAnnouncementAttempts; attempt++ {
		if attempt > 1 || replies == nil {
			replies = FetchAllStatuses(ctx, config)
		}
		own, _ := selectBestReply(replies, SiteSelector{Name: site}.matches)
		others, record := selectOtherSite(replies, own.Status), NewSuspensionRecord(own.Status, procedure)
		// The witness could still promote that site, so its record is no vote. One that has been initialized again may not know of the witness.
		// A record would only disarm that site's automatic failover, unless the override follows.
		usesWitness := hasWitness(own) || slices.ContainsFunc(others, hasWitness)
		recordSuspension(ctx, config, record, others, request.DryRun || usesWitness && !mayOverride)
		switch recordError := record.Check(); {
		case recordError == nil && usesWitness:
			attempt = maxAnnouncementAttempts
		case recordError == nil:
			record.AddProof(request)
			procedure, err = run(request)
		case record.Refusal != nil && isSuspension:
			return record.Refusal, fmt.Errorf("%w, so it replaces site %q: %w", recordError, site, errReplaced)
		case record.Refusal != nil || len(others) == 0 || attempt == maxAnnouncementAttempts:
			err, attempt = fmt.Errorf("%w; %w", recordError, err), maxAnnouncementAttempts
		}
	}
	if (procedure.GetNeedsOverride() || procedure.GetAnnouncementId() != 0) && mayOverride {
		request.AllowUnreportedLoss = true
		own, _ := selectBestReply(replies, SiteSelector{Name: site}.matches)
		if procedure, err = run(request); err == nil && (own.Status == nil || own.Status.OtherSite != "") {
			procedure.Message += "; the other site has not been told, so it must not be promoted before the sites have met again"
		}
	}
	return procedure, err
}

func hasWitness(reply Reply) bool { return reply.Status.GetWitness() != nil }

// selectOtherSite returns the replies of the members of the other site of own.
func selectOtherSite(replies []Reply, own *plimsollv1.SiteStatus) []Reply {
	return slices.DeleteFunc(slices.Clone(replies), func(reply Reply) bool {
		return reply.Err != nil || reply.Status.Site != own.GetOtherSite() || IsFromNonMember(reply.Status)
	})
}

// recordSuspension runs RECORD_SUSPENSION on all nodes at once, because each with a stalled disk takes a whole timeout.
func recordSuspension(ctx context.Context, config client.Config, record *SuspensionRecord, nodes []Reply, isDryRun bool) {
	type result struct {
		node      *plimsollv1.SiteStatus
		procedure *plimsollv1.Procedure
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(nodes))
	for _, node := range nodes {
		go func() {
			procedure, err := runOnNode(ctx, config, node.Endpoint, record.NewRequest(isDryRun))
			results <- result{node.Status, procedure, err}
		}()
	}
	for index := 0; index < len(nodes) && !record.IsFinal(); index++ {
		r := <-results
		record.Add(r.node, r.procedure, r.err)
	}
}

func runOnNode(ctx context.Context, config client.Config, endpoint string, request *plimsollv1.ProcedureRequest) (*plimsollv1.Procedure, error) {
	connection, err := Dial(config, endpoint)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.followProcedure(ctx, request, func(*plimsollv1.Procedure) {})
}
