package server

import (
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/vanguard"
	"connectrpc.com/vanguard/vanguardgrpc"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/security"
)

// addAPIRoutes serves every unary gRPC method as JSON, at POST /v1/SERVICE/METHOD.
// Requests are transcoded into a gRPC server with the same services and
// interceptors, so the two interfaces cannot differ.
func (s *server) addAPIRoutes(mux *http.ServeMux) error {
	grpcServer := s.newGRPCServer()
	rules := listHTTPRules(grpcServer)
	transcoder, err := vanguardgrpc.NewTranscoder(grpcServer,
		vanguard.WithRules(rules...), vanguard.WithCodec(newJSONCodec),
		vanguard.WithDefaultServiceOptions(vanguard.WithMaxMessageBufferBytes(kv.MaxMessageBytes), vanguard.WithNoTargetCompression()))
	if err != nil {
		return fmt.Errorf("create the JSON interface: %w", err)
	}
	// The role is checked here too, so that no body is read for an unknown caller.
	handler := s.requireRole(security.RoleRead, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// curl -d declares a form unless told otherwise.
		request.Header.Set("Content-Type", "application/json")
		transcoder.ServeHTTP(writer, request)
	}))
	for _, rule := range rules {
		mux.Handle("POST "+rule.GetPost(), handler)
	}
	mux.Handle("GET "+keyPattern, s.requireRole(security.RoleRead, http.HandlerFunc(s.frontend.serveKeyGet)))
	mux.Handle("PUT "+keyPattern, s.requireRole(security.RoleWrite, http.HandlerFunc(s.frontend.serveKeyPut)))
	mux.Handle("DELETE "+keyPattern, s.requireRole(security.RoleWrite, http.HandlerFunc(s.frontend.serveKeyDelete)))
	return nil
}

func listHTTPRules(grpcServer *grpc.Server) []*annotations.HttpRule {
	var rules []*annotations.HttpRule
	for service, info := range grpcServer.GetServiceInfo() {
		for _, method := range info.Methods {
			if method.IsClientStream || method.IsServerStream {
				continue
			}
			path := "/v1/" + strings.TrimPrefix(service, "plimsoll.v1.") + "/" + method.Name
			rules = append(rules, &annotations.HttpRule{
				Selector: service + "." + method.Name, Pattern: &annotations.HttpRule_Post{Post: path}, Body: "*",
			})
		}
	}
	return rules
}

// newJSONCodec rejects unknown fields, which the default codec ignores: a
// misspelled "conditions" must not become an unconditional write.
func newJSONCodec(resolver vanguard.TypeResolver) vanguard.Codec {
	return &vanguard.JSONCodec{
		MarshalOptions:   protojson.MarshalOptions{Resolver: resolver, UseProtoNames: true, EmitUnpopulated: true},
		UnmarshalOptions: protojson.UnmarshalOptions{Resolver: resolver},
	}
}
