package server

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// addAPIRoutes serves every unary gRPC method as JSON, at POST /v1/SERVICE/METHOD.
// The routes come from the generated service descriptions and call the generated
// handlers, so the two interfaces cannot differ.
func (s *server) addAPIRoutes(mux *http.ServeMux) {
	for _, service := range s.listServices() {
		name := service.description.ServiceName
		for _, method := range service.description.Methods {
			path := "/v1/" + strings.TrimPrefix(name, "plimsoll.v1.") + "/" + method.MethodName
			role := getMethodRole("/" + name + "/" + method.MethodName)
			mux.Handle("POST "+path, s.requireRole(role, rejectUnsupportedConditions(service.newJSONHandler(method))))
		}
	}
	mux.Handle("GET "+keyPattern, s.requireRole(security.RoleRead, rejectUnsupportedConditions(s.frontend.serveKeyGet, ifMatchHeader, ifNoneMatchHeader)))
	mux.Handle("PUT "+keyPattern, s.requireRole(security.RoleWrite, rejectUnsupportedConditions(s.frontend.serveKeyPut, ifMatchHeader, ifNoneMatchHeader)))
	mux.Handle("DELETE "+keyPattern, s.requireRole(security.RoleWrite, rejectUnsupportedConditions(s.frontend.serveKeyDelete, ifMatchHeader, ifNoneMatchHeader)))
}

// readOnlyMethods have no effect that a caller would have to know of before it repeats them.
var readOnlyMethods = []string{
	pb.KeyValue_Begin_FullMethodName, pb.KeyValue_Get_FullMethodName, pb.KeyValue_Scan_FullMethodName,
	pb.KeyValue_PinSnapshot_FullMethodName, pb.KeyValue_GetTopology_FullMethodName,
	pb.Admin_GetStatus_FullMethodName, pb.Admin_CollectDigests_FullMethodName, pb.Admin_ListSnapshots_FullMethodName,
	pb.Admin_FindLostTransactions_FullMethodName, pb.Admin_ListPolicies_FullMethodName, pb.Admin_SampleLoad_FullMethodName, pb.Admin_EstimateUsage_FullMethodName,
	pb.Admin_ListLostTransactions_FullMethodName, pb.Admin_SummarizeLostTransactions_FullMethodName, pb.Admin_ListAuditRecords_FullMethodName,
}

// convertInterruption gives an Error detail with code to the error of a call that ended without a result, as when
// the node stops. Such a call may have taken effect, whereas the HTTP status of UNAVAILABLE says that it has not.
func convertInterruption(err error, code pb.Error_Code) error {
	failure := status.Convert(err)
	if len(failure.Details()) > 0 || !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, failure.Code()) {
		return err
	}
	return convertError(&pb.Error{Code: code, Message: failure.Message()})
}

// newJSONHandler ignores the Content-Type, because curl -d declares a form by default.
func (service grpcService) newJSONHandler(method grpc.MethodDesc) http.HandlerFunc {
	name, interruptionCode := "/"+service.description.ServiceName+"/"+method.MethodName, pb.Error_OUTCOME_UNKNOWN
	readRequest := readJSONBody
	if name == pb.KeyValue_Commit_FullMethodName {
		readRequest = readJSONCommit
	}
	if slices.Contains(readOnlyMethods, name) {
		interruptionCode = pb.Error_UNAVAILABLE
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if !checkQueryIsEmpty(writer, request, "this route takes no query; send the request's fields as JSON in the body") {
			return
		}
		decode := func(message any) error {
			body, err := readRequest(writer, request)
			if err != nil || len(body) == 0 {
				return err
			}
			// Unknown fields are errors: a misspelled "conditions" must not become an unconditional write.
			if err := protojson.Unmarshal(body, message.(proto.Message)); err != nil {
				return convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: "invalid JSON request: " + err.Error()})
			}
			return nil
		}
		address, _ := netip.ParseAddrPort(request.RemoteAddr) // The server has set it from a TCP connection.
		ctx := peer.NewContext(request.Context(), &peer.Peer{Addr: net.TCPAddrFromAddrPort(address)})
		response, err := method.Handler(service.implementation, ctx, decode, nil)
		if err != nil {
			writeHTTPError(writer, convertInterruption(err, interruptionCode))
			return
		}
		writeJSON(writer, http.StatusOK, response.(proto.Message))
	}
}

func writeJSON(writer http.ResponseWriter, httpStatus int, message proto.Message) {
	body, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		http.Error(writer, "encode the response: "+err.Error(), http.StatusInternalServerError)
		return
	}
	writeBody(writer, httpStatus, "application/json", append(body, '\n'))
}

// writeBody declares the length, without which an HTTP/1.0 caller would take a truncated body for the whole.
func writeBody(writer http.ResponseWriter, httpStatus int, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(httpStatus)
	_, _ = writer.Write(body) // A failure means that the client has gone.
}

// httpStatuses follows google.rpc.Code.
var httpStatuses = map[codes.Code]int{
	codes.InvalidArgument:    http.StatusBadRequest,
	codes.FailedPrecondition: http.StatusBadRequest,
	codes.OutOfRange:         http.StatusBadRequest,
	codes.Unauthenticated:    http.StatusUnauthorized,
	codes.PermissionDenied:   http.StatusForbidden,
	codes.NotFound:           http.StatusNotFound,
	codes.Aborted:            http.StatusConflict,
	codes.ResourceExhausted:  http.StatusTooManyRequests,
	codes.DeadlineExceeded:   http.StatusGatewayTimeout,
	codes.Unavailable:        http.StatusServiceUnavailable,
}

// writeHTTPError writes a gRPC status error as a google.rpc.Status in JSON.
func writeHTTPError(writer http.ResponseWriter, err error) {
	if audited, isAudited := writer.(*auditedWriter); isAudited {
		audited.err = err
	}
	failure := status.Convert(err)
	httpStatus, isKnown := httpStatuses[failure.Code()]
	if !isKnown {
		httpStatus = http.StatusInternalServerError
	}
	if httpStatus == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(writer, httpStatus, failure.Proto())
}
