package server

import (
	"net/http"
	"path"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const (
	keyPathPrefix = "/v1/keys/"
	// keyPattern addresses one key, whose value is the raw body. It spares a
	// shell user the base64 encoding that JSON needs for bytes.
	keyPattern = keyPathPrefix + "{key...}"
	// versionHeader holds the commit timestamp of the key's last write.
	versionHeader = "Plimsoll-Version"
)

func (f *frontend) serveKeyGet(writer http.ResponseWriter, request *http.Request) {
	get := &pb.GetRequest{Keys: [][]byte{[]byte(request.PathValue("key"))}}
	if request.URL.RawQuery == "standby=true" {
		get.ReadPoint = &pb.ReadPoint{Standby: true}
	} else if !checkQueryIsEmpty(writer, request) {
		return
	}
	response, err := f.callGateway(request.Context(), &pb.Request{Get: get}, false)
	if err == nil && !response.Get.Values[0].Found {
		err = status.Error(codes.NotFound, "the key does not exist")
	}
	if err != nil {
		writeHTTPError(writer, err)
		return
	}
	value := response.Get.Values[0]
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set(versionHeader, strconv.FormatUint(value.Version, 10))
	_, _ = writer.Write(value.Value) // A failure means that the client has gone.
}

func (f *frontend) serveKeyPut(writer http.ResponseWriter, request *http.Request) {
	value, err := readBody(writer, request, kv.MaxValueBytes)
	if err != nil {
		writeHTTPError(writer, err)
		return
	}
	f.commitMutation(writer, request, pb.Mutation_PUT, value)
}

func (f *frontend) serveKeyDelete(writer http.ResponseWriter, request *http.Request) {
	f.commitMutation(writer, request, pb.Mutation_DELETE, nil)
}

func (f *frontend) commitMutation(writer http.ResponseWriter, request *http.Request, kind pb.Mutation_Kind, value []byte) {
	if !checkQueryIsEmpty(writer, request) {
		return
	}
	commit := &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: kind, Key: []byte(request.PathValue("key")), Value: value}}}
	response, err := f.callGateway(request.Context(), &pb.Request{Commit: commit}, false)
	if err != nil {
		writeHTTPError(writer, err)
		return
	}
	writer.Header().Set(versionHeader, strconv.FormatUint(response.Commit.CommitTimestamp, 10))
	writer.WriteHeader(http.StatusNoContent)
}

// checkQueryIsEmpty keeps a key with an unescaped "?" from being cut short without notice.
func checkQueryIsEmpty(writer http.ResponseWriter, request *http.Request) bool {
	if request.URL.RawQuery == "" && !request.URL.ForceQuery {
		return true
	}
	writeHTTPError(writer, convertError(&pb.Error{
		Code: pb.Error_INVALID_ARGUMENT, Message: `the only query is standby=true, for GET; write "?" in a key as %3F`,
	}))
	return false
}

// rejectUncleanKeyPaths keeps http.ServeMux from redirecting a key such as "a//b" to the key "a/b".
func rejectUncleanKeyPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		escaped := request.URL.EscapedPath()
		if strings.HasPrefix(escaped, keyPathPrefix) && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
			writeHTTPError(writer, convertError(&pb.Error{
				Code: pb.Error_INVALID_ARGUMENT, Message: `the path has an empty, "." or ".." segment; write "/" in a key as %2F, and "." as %2E`,
			}))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
