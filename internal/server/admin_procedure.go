package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// maxProcedureRequestBytes keeps a request, and the site state that it adds to, far below the limits of a frame and of the control lane's queue.
const maxProcedureRequestBytes = 128 << 10

func (a adminService) RunProcedure(request *pb.ProcedureRequest, stream grpc.ServerStreamingServer[pb.Procedure]) error {
	if byteCount := request.SizeVT(); byteCount > maxProcedureRequestBytes {
		return stream.Send(&pb.Procedure{
			Kind: request.Kind, State: pb.Procedure_FAILED,
			Message: fmt.Sprintf("the request has %d bytes, and the limit is %d", byteCount, maxProcedureRequestBytes),
		})
	}
	ctx := stream.Context()
	procedure, err := callAgent(ctx, a.server, func(agent *control.Agent, reply func(*pb.Procedure, error)) {
		cancel := agent.StartProcedure(request, reply)
		// A request that waits for a control leader must not take effect after its caller has given up.
		context.AfterFunc(ctx, func() { a.server.runtime.GetLoop(actor.Agent).Post(cancel) })
	})
	ticker := time.NewTicker(timing.ProcedurePollInterval)
	defer ticker.Stop()
	var sent *pb.Procedure
	var sentAt time.Time
	for err == nil {
		if !proto.Equal(procedure, sent) || time.Since(sentAt) >= timing.ProcedureRepeatInterval {
			if err := stream.Send(procedure); err != nil || procedure.State != pb.Procedure_RUNNING {
				return err
			}
			sent, sentAt = procedure, time.Now()
		}
		if _, err = receiveResult(ctx, a.server.runtime, ticker.C); err == nil {
			procedure, err = callAgent(ctx, a.server, func(agent *control.Agent, reply func(*pb.Procedure, error)) {
				reply(agent.GetProcedure(sent))
			})
		}
	}
	if errors.Is(err, control.ErrNoControlLeader) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}
