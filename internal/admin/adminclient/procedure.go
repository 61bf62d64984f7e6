package adminclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// DescribeNodes converts nodes for a ProcedureRequest.
func DescribeNodes(nodes []config.Node) []*plimsollv1.NodeDescription {
	var descriptions []*plimsollv1.NodeDescription
	for _, node := range nodes {
		descriptions = append(descriptions, &plimsollv1.NodeDescription{
			Id: uint32(node.ID), Site: node.Site, FailureDomain: node.FailureDomain, PeerAddress: node.PeerAddress,
			CrossSitePeerAddress: node.PeerAddressFrom(""), ClientAddress: node.ClientAddress,
		})
	}
	return descriptions
}

// RunProcedure runs request on the named site and returns the finished procedure.
// It moves to another node if one fails. onProgress, which may be nil, gets each
// new step. A procedure that was refused, has failed or awaits an operator is returned with an error.
func RunProcedure(ctx context.Context, config client.Config, site string, request *plimsollv1.ProcedureRequest,
	onProgress func(*plimsollv1.Procedure),
) (*plimsollv1.Procedure, error) {
	var lastMessage string
	return RunProcedureVia(ctx, config, nil, site, request, func(procedure *plimsollv1.Procedure) {
		if onProgress != nil && procedure.Message != lastMessage {
			onProgress(procedure)
		}
		lastMessage = procedure.Message
	})
}

// RunProcedureVia is like RunProcedure, but first tries connection, unless that is nil, and closes it.
// onProgress also gets the repetitions of a step, so that a caller which limits its output can print a skipped step later.
func RunProcedureVia(ctx context.Context, config client.Config, connection *Connection, site string,
	request *plimsollv1.ProcedureRequest, onProgress func(*plimsollv1.Procedure),
) (*plimsollv1.Procedure, error) {
	defer func() {
		if connection != nil {
			_ = connection.Close()
		}
	}()
	return runWithAnnouncement(ctx, config, site, request, func(request *plimsollv1.ProcedureRequest) (*plimsollv1.Procedure, error) {
		defer func() { connection = nil }()
		return runOnSite(ctx, config, connection, site, request, onProgress)
	})
}

// runOnSite is RunProcedureVia without any call to the other site.
func runOnSite(ctx context.Context, config client.Config, connection *Connection, site string,
	request *plimsollv1.ProcedureRequest, onProgress func(*plimsollv1.Procedure),
) (*plimsollv1.Procedure, error) {
	if request = request.CloneVT(); request.RequestId == 0 {
		request.RequestId = rand.Uint64() | 1
	}
	lastReport, hasReportedWait := time.Now(), false
	report := func(procedure *plimsollv1.Procedure) {
		if onProgress != nil {
			onProgress(procedure)
		}
		lastReport = time.Now()
		// From now on a repeat only follows the procedure, which another request may have started.
		request = request.CloneVT()
		request.ProcedureId = procedure.Id
	}
	for {
		var procedure *plimsollv1.Procedure
		var err error
		if connection == nil {
			connection, err = ConnectToSite(ctx, config, SiteSelector{Name: site})
		}
		if err == nil {
			if onProgress != nil && connection.Status != nil && connection.Status.ControlLeader == 0 && !hasReportedWait {
				hasReportedWait = true
				onProgress(&plimsollv1.Procedure{Kind: request.Kind, Message: fmt.Sprintf(
					"waiting up to %v for a control leader of site %q, which needs a majority of its nodes", timing.ProcedureReconnectTimeout, site)})
			}
			if request.KnownProcedureCount == nil && connection.Status != nil {
				request.KnownProcedureCount = connection.Status.ProcedureCount
			}
			procedure, err = connection.followProcedure(ctx, request, report)
			_ = connection.Close()
			connection = nil
		}
		switch code := status.Code(err); {
		case err == nil && (procedure.State == plimsollv1.Procedure_FAILED || procedure.State == plimsollv1.Procedure_RUNNING):
			return procedure, errors.New(procedure.Message)
		case err == nil:
			return procedure, nil
		case code == codes.PermissionDenied || code == codes.Unauthenticated || code == codes.Unimplemented:
			return nil, errors.New(status.Convert(err).Message())
		case ctx.Err() != nil || time.Since(lastReport) >= timing.ProcedureReconnectTimeout:
			return nil, fmt.Errorf("%s; if the procedure has started it continues, and running the command again follows it", status.Convert(err).Message())
		}
		time.Sleep(timing.ProcedureReconnectInterval)
	}
}

// followProcedure sends request, and reads the node's reports until the procedure has finished or awaits an operator.
func (c *Connection) followProcedure(ctx context.Context, request *plimsollv1.ProcedureRequest,
	report func(*plimsollv1.Procedure),
) (*plimsollv1.Procedure, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(timing.ProcedureReportTimeout, cancel)
	defer watchdog.Stop()
	stream, err := c.RunProcedure(ctx, request)
	if err != nil {
		return nil, err
	}
	for {
		procedure, err := stream.Recv()
		// After AllowFewerReplicas, only an outdated report awaits an operator.
		if err != nil || procedure.State != plimsollv1.Procedure_RUNNING || procedure.AwaitsOperator && !request.AllowFewerReplicas {
			return procedure, err
		}
		watchdog.Reset(timing.ProcedureReportTimeout)
		report(procedure)
	}
}
