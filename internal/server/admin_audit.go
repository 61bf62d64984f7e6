package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/audit"
)

const (
	defaultAuditRecordCount = 1000
	maxAuditRecordCount     = 10_000
	maxAuditFieldBytes      = 1 << 10
)

// unauditedMethods change nothing, and are polled or paged. Every other method of Admin is recorded.
var unauditedMethods = []string{
	"GetStatus", "SampleLoad", "EstimateUsage",
	"ListSnapshots", "ListPolicies", "ListLostTransactions", "FindLostTransactions", "SummarizeLostTransactions", "ListAuditRecords", "RecordCommand",
}

// auditor records administrative commands in the audit log and in the node's log.
type auditor struct {
	node   kv.NodeID
	logger *slog.Logger
	log    *audit.Log
	// autoFailoverUnixMs identifies the last automatic failover that this process has recorded.
	autoFailoverUnixMs int64

	mutex    sync.Mutex
	lastTime int64
	refusals [security.RoleAdmin + 1]refusalLimiter
}

func newAuditor(node kv.NodeID, logger *slog.Logger, directory string) *auditor {
	log := audit.NewLog(directory, audit.MaxFileBytes)
	for role := range security.RoleAdmin + 1 {
		if err := log.ReserveSpace(cmp.Or(role.String(), unauthenticatedRole)); err != nil {
			logger.Warn("the audit log has no reserved space", "error", err)
		}
	}
	return &auditor{node: node, logger: logger, log: log}
}

// wrapService returns a description whose handlers record each command before it runs, and its result afterwards.
func (a *auditor) wrapService(description grpc.ServiceDesc) *grpc.ServiceDesc {
	description.Methods, description.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		isAudited := !slices.Contains(unauditedMethods, method.MethodName)
		description.Methods[index].Handler = func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, decode, func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				if !isAudited {
					if call := getAuditedCall(ctx); call != nil {
						call.request = request.(proto.Message)
					}
					return handler(ctx, request)
				}
				record := a.recordCommand(ctx, method.MethodName, describeRequest(request.(proto.Message)))
				response, err := handler(ctx, request)
				a.recordResult(record, err)
				return response, err
			})
		}
	}
	for index, method := range description.Streams {
		description.Streams[index].Handler = func(service any, inner grpc.ServerStream) error {
			stream := &auditedStream{ServerStream: inner, auditor: a, method: method.StreamName}
			err := method.Handler(service, stream)
			switch {
			case stream.record == nil || stream.procedure != nil && stream.procedure.State == pb.Procedure_RUNNING:
				// A procedure continues after its call has ended, so its result is unknown.
			case stream.procedure.GetResultUnknown():
			case stream.procedure == nil:
				a.recordResult(stream.record, err)
			case stream.procedure.State == pb.Procedure_FAILED:
				a.recordResult(stream.record, errors.New(stream.procedure.Message))
			default:
				a.recordResult(stream.record, nil)
			}
			return err
		}
	}
	return &description
}

// auditedStream is a call with one request.
type auditedStream struct {
	grpc.ServerStream
	auditor *auditor
	method  string
	record  *pb.AuditRecord
	// procedure is the last that the call has tried to send, or nil.
	procedure *pb.Procedure
}

func (s *auditedStream) RecvMsg(request any) error {
	err := s.ServerStream.RecvMsg(request)
	if err == nil {
		s.record = s.auditor.recordCommand(s.Context(), s.method, describeRequest(request.(proto.Message)))
	}
	return err
}

func (s *auditedStream) SendMsg(response any) error {
	s.procedure, _ = response.(*pb.Procedure)
	return s.ServerStream.SendMsg(response)
}

func describeRequest(request proto.Message) string {
	if restore, hasValues := request.(*pb.RestoreLostTransactionsRequest); hasValues {
		return fmt.Sprintf(`{"row_count":%d}`, len(restore.Rows))
	}
	if prefix, rest, hasPrefix := splitPolicyPrefix(request); hasPrefix {
		// JSON has bytes in base64. The prefix comes last, because a long record is truncated.
		return fmt.Sprintf("%s for the prefix %q", describeRequest(rest), prefix)
	}
	return protojson.MarshalOptions{UseProtoNames: true}.Format(request)
}

func (a *auditor) newRecord(command string) *pb.AuditRecord {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lastTime = max(time.Now().UnixNano(), a.lastTime+1)
	return &pb.AuditRecord{UnixNs: a.lastTime, NodeId: uint32(a.node), Command: truncateAuditField(command)}
}

func (a *auditor) recordCommand(ctx context.Context, command, arguments string) *pb.AuditRecord {
	record, identity := a.newRecord(command), getCaller(ctx).getIdentity()
	record.Arguments, record.Caller, record.Role = truncateAuditField(arguments), identity.Name, identity.Role.String()
	if remote, isKnown := peer.FromContext(ctx); isKnown {
		record.Address = remote.Addr.String()
	}
	if call := getAuditedCall(ctx); call != nil {
		call.hasRecord = true
	}
	a.writeRecord("administrative command received", record)
	return record
}

// recordAutoFailover runs on one goroutine. The record has the failover's time, so that of a later process replaces it.
func (a *auditor) recordAutoFailover(site *pb.SiteStatus) {
	failover := site.LastAutoFailover
	if failover.GetPromotedSite() != site.Site || failover.UnixMs == a.autoFailoverUnixMs {
		return
	}
	a.autoFailoverUnixMs = failover.UnixMs
	a.writeRecord(health.DescribeLastAutoFailover(site), &pb.AuditRecord{
		UnixNs: time.UnixMilli(failover.UnixMs).UnixNano(), NodeId: uint32(a.node), Role: security.RoleAdmin.String(),
		Command: "AutoFailover", Arguments: describeRequest(failover), Result: "ok",
	})
}

// recordResult leaves the result empty if err does not show that the command has failed.
func (a *auditor) recordResult(record *pb.AuditRecord, err error) {
	if isOutcomeUnknown(err) {
		return
	}
	if record.Result = "ok"; err != nil {
		record.Result = truncateAuditField("failed: " + status.Convert(err).Message())
	}
	a.writeRecord("administrative command finished", record)
}

func isOutcomeUnknown(err error) bool {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return true
	}
	return findErrorCode(convertInterruption(err, pb.Error_OUTCOME_UNKNOWN)) == pb.Error_OUTCOME_UNKNOWN
}

// writeRecord cannot fail a command, because a full disk must not prevent a failover. The log reports any gap.
func (a *auditor) writeRecord(message string, record *pb.AuditRecord) {
	a.logger.Info(message, "command", record.Command, "arguments", record.Arguments,
		"caller", record.Caller, "role", record.Role, "address", record.Address, "result", record.Result)
	if err := a.log.Append(record); err != nil {
		a.logger.Error("the audit log lacks a command", "command", record.Command, "error", err)
	}
}

func truncateAuditField(text string) string {
	if len(text) > maxAuditFieldBytes {
		text = text[:maxAuditFieldBytes] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

func (a adminService) RecordCommand(ctx context.Context, request *pb.RecordCommandRequest) (*pb.RecordCommandResponse, error) {
	if request.Command == "" || request.Command != strings.ToLower(request.Command) {
		return nil, status.Errorf(codes.InvalidArgument, "command is %.80q, expected a name in lower case", request.Command)
	}
	a.server.auditor.recordCommand(ctx, request.Command, request.Arguments)
	return &pb.RecordCommandResponse{}, nil
}

func (a adminService) ListAuditRecords(_ context.Context, request *pb.ListAuditRecordsRequest) (*pb.ListAuditRecordsResponse, error) {
	if request.Limit > maxAuditRecordCount {
		return nil, status.Errorf(codes.InvalidArgument, "limit is %d, and must be at most %d", request.Limit, maxAuditRecordCount)
	}
	records, err := a.server.auditor.log.ListRecords(int(cmp.Or(request.Limit, defaultAuditRecordCount)))
	return &pb.ListAuditRecordsResponse{Records: records}, err
}
