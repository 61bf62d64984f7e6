package server

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// fakeProcedureStream delivers an empty request, and fails each send with sendError.
type fakeProcedureStream struct {
	grpc.ServerStream
	sendError error
}

func (fakeProcedureStream) Context() context.Context { return context.Background() }
func (fakeProcedureStream) RecvMsg(any) error        { return nil }
func (s fakeProcedureStream) SendMsg(any) error      { return s.sendError }

func TestAuditResultIsTheProceduresAndNotTheCalls(t *testing.T) {
	canceled := status.FromContextError(context.Canceled).Err()
	for name, test := range map[string]struct {
		reported *pb.Procedure
		expected string
	}{
		"before a report": {nil, ""},
		"running":         {&pb.Procedure{State: pb.Procedure_RUNNING}, ""},
		"succeeded":       {&pb.Procedure{State: pb.Procedure_SUCCEEDED}, "ok"},
		"failed":          {&pb.Procedure{State: pb.Procedure_FAILED, Message: "no standby"}, "failed: no standby"},
	} {
		t.Run(name, func(t *testing.T) {
			auditor := newAuditor(1, slog.New(slog.DiscardHandler), t.TempDir())
			service := auditor.wrapService(grpc.ServiceDesc{Streams: []grpc.StreamDesc{{Handler: func(_ any, stream grpc.ServerStream) error {
				require.NoError(t, stream.RecvMsg(&pb.ProcedureRequest{}))
				if test.reported == nil {
					return canceled
				}
				return stream.SendMsg(test.reported)
			}}}})
			require.ErrorIs(t, service.Streams[0].Handler(nil, fakeProcedureStream{sendError: canceled}), canceled)
			records, err := auditor.log.ListRecords(1)
			require.NoError(t, err)
			require.Equal(t, test.expected, records[0].Result)
		})
	}
}
