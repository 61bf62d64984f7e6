package server

import (
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/vanguard"
	"connectrpc.com/vanguard/vanguardgrpc"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/security"
)

const (
	apiPathPrefix      = "/v1/"
	protoPackagePrefix = "plimsoll.v1."
)

// addAPIRoutes serves every unary gRPC method as JSON, at POST /v1/SERVICE/METHOD.
// Requests are transcoded into a gRPC server with the same services and
// interceptors, so the two interfaces cannot differ.
func (s *server) addAPIRoutes(mux *http.ServeMux) error {
	grpcServer := s.newGRPCServer()
	transcoder, err := vanguardgrpc.NewTranscoder(grpcServer,
		vanguard.WithCodec(newJSONCodec),
		vanguard.WithDefaultServiceOptions(vanguard.WithMaxMessageBufferBytes(kv.MaxMessageBytes), vanguard.WithNoTargetCompression()))
	if err != nil {
		return fmt.Errorf("create the JSON interface: %w", err)
	}
	// The role is checked here too, so that no body is read for an unknown caller.
	handler := s.requireRole(security.RoleRead, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// curl -d declares a form unless told otherwise.
		request.Header.Set("Content-Type", "application/json")
		// The request continues as a unary call of the Connect protocol. The transcoder's
		// REST rules match method names by prefix, so they confuse Get with GetTopology.
		request.Header.Set("Connect-Protocol-Version", "1")
		request.URL.Path = "/" + protoPackagePrefix + strings.TrimPrefix(request.URL.Path, apiPathPrefix)
		transcoder.ServeHTTP(writer, request)
	}))
	for _, path := range listAPIPaths(grpcServer) {
		mux.Handle("POST "+path, handler)
	}
	mux.Handle("GET "+keyPattern, s.requireRole(security.RoleRead, http.HandlerFunc(s.frontend.serveKeyGet)))
	mux.Handle("PUT "+keyPattern, s.requireRole(security.RoleWrite, http.HandlerFunc(s.frontend.serveKeyPut)))
	mux.Handle("DELETE "+keyPattern, s.requireRole(security.RoleWrite, http.HandlerFunc(s.frontend.serveKeyDelete)))
	return nil
}

func listAPIPaths(grpcServer *grpc.Server) []string {
	var paths []string
	for service, info := range grpcServer.GetServiceInfo() {
		for _, method := range info.Methods {
			if method.IsClientStream || method.IsServerStream {
				continue
			}
			paths = append(paths, apiPathPrefix+strings.TrimPrefix(service, protoPackagePrefix)+"/"+method.Name)
		}
	}
	return paths
}

// newJSONCodec rejects unknown fields, which the default codec ignores: a
// misspelled "conditions" must not become an unconditional write.
func newJSONCodec(resolver vanguard.TypeResolver) vanguard.Codec {
	return &vanguard.JSONCodec{
		MarshalOptions:   protojson.MarshalOptions{Resolver: resolver, UseProtoNames: true, EmitUnpopulated: true},
		UnmarshalOptions: protojson.UnmarshalOptions{Resolver: resolver},
	}
}
