package server

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
)

func TestHTTPStatusOfCallInFlightOnFailedNode(t *testing.T) {
	runtime := eventloop.New(eventloop.Config{Logger: slog.New(slog.DiscardHandler)})
	runtime.Abort(context.Canceled)
	target := gateway.New(actortest.NewEnv(1), gateway.Config{NodeID: 1, ShardCount: 1})
	s, mux := &server{frontend: newFrontend(target, runtime, budgets{requestBytes: 1 << 20, responseBytes: 1 << 20})}, http.NewServeMux()
	service := grpcService{description: &pb.KeyValue_ServiceDesc, implementation: keyValueService{frontend: s.frontend}}
	for _, method := range service.description.Methods {
		mux.Handle("POST /"+method.MethodName, service.newJSONHandler(method))
	}
	mux.HandleFunc("GET "+keyPattern, s.frontend.serveKeyGet)
	mux.HandleFunc("PUT "+keyPattern, s.frontend.serveKeyPut)
	mux.HandleFunc("DELETE "+keyPattern, s.frontend.serveKeyDelete)
	for _, test := range []struct {
		method, path, body string
		status             int
		code               pb.Error_Code
	}{
		{"PUT", "/v1/keys/k", "v", http.StatusInternalServerError, pb.Error_OUTCOME_UNKNOWN},
		{"DELETE", "/v1/keys/k", "", http.StatusInternalServerError, pb.Error_OUTCOME_UNKNOWN},
		{"POST", "/Commit", `{"mutations": [{"kind": "ADD", "key": "aw==", "amount": 1}]}`, http.StatusInternalServerError, pb.Error_OUTCOME_UNKNOWN},
		{"GET", "/v1/keys/k", "", http.StatusServiceUnavailable, pb.Error_UNAVAILABLE},
		{"POST", "/Get", `{"keys": ["aw=="]}`, http.StatusServiceUnavailable, pb.Error_UNAVAILABLE},
	} {
		response := httptest.NewRecorder()
		s.frontend.serveWithinLimits(t.Context(), security.RoleWrite, limitResponseTime(mux), deadlineRecorder{response}, httptest.NewRequest(test.method, test.path, strings.NewReader(test.body)))
		require.Equal(t, test.status, response.Code, "%s %s", test.method, test.path)
		require.Contains(t, response.Body.String(), test.code.String())
	}
}

// deadlineRecorder accepts the write deadlines of timedWriter.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetWriteDeadline(time.Time) error { return nil }
