package server

import (
	"context"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	keyPathPrefix = "/v1/keys/"
	// keyPattern addresses one key, whose value is the raw body. It saves a
	// shell user the base64 encoding that JSON needs for bytes.
	keyPattern = keyPathPrefix + "{key...}"
	// versionHeader holds the commit timestamp of the key's last write.
	versionHeader = "Plimsoll-Version"
	// ageHeader holds the age of a standby's state in milliseconds.
	ageHeader = "Plimsoll-Age-Ms"
	// durabilityHeader holds "standby" or "primary", if the request or a policy has asked for the former.
	durabilityHeader = "Plimsoll-Durability"
	// maxConditionalAttempts bounds the attempts of a write whose preconditions need a read.
	maxConditionalAttempts = 10
	// keyQueryMessage explains the refusal of a key that an unescaped "?" has cut short.
	keyQueryMessage = `the only queries are standby=true with an optional max_age such as 30s, for GET, and durability=standby, for PUT and DELETE; write "?" in a key as %3F`
)

func (f *frontend) serveKeyGet(writer http.ResponseWriter, request *http.Request) {
	// A cache may keep a 404 without this header too.
	writer.Header().Set("Cache-Control", "no-cache")
	get := &pb.GetRequest{Keys: [][]byte{[]byte(request.PathValue("key"))}}
	if get.ReadPoint = parseStandbyQuery(request.URL.RawQuery); get.ReadPoint == nil && !checkQueryIsEmpty(writer, request, keyQueryMessage) {
		return
	}
	required, err := parsePreconditions(request.Header)
	if err != nil {
		writeHTTPError(writer, err)
		return
	}
	response, err := f.callGateway(request.Context(), &pb.Request{Get: get}, false)
	if ageMs := response.GetGet().GetReadPoint().GetAgeMs(); ageMs != 0 {
		writer.Header().Set(ageHeader, strconv.FormatUint(ageMs, 10))
	}
	if err == nil && !response.Get.Values[0].Found {
		err = status.Error(codes.NotFound, "the key does not exist")
	}
	if err != nil {
		writeHTTPError(writer, convertInterruption(err, pb.Error_UNAVAILABLE))
		return
	}
	value := response.Get.Values[0]
	writer.Header().Set(versionHeader, strconv.FormatUint(value.Version, 10))
	writer.Header().Set("ETag", formatEntityTag(value.Version))
	switch required.findFailedHeader(value.Version) {
	case ifMatchHeader:
		writePreconditionFailure(writer, get.Keys[0])
	case ifNoneMatchHeader:
		writer.WriteHeader(http.StatusNotModified)
	default:
		writeBody(writer, http.StatusOK, "application/octet-stream", value.Value)
	}
}

// parseStandbyQuery returns the read point of "standby=true", or nil for another query. A max_age of 0 accepts any age.
func parseStandbyQuery(rawQuery string) *pb.ReadPoint {
	query, err := url.ParseQuery(rawQuery)
	if err != nil || !slices.Equal(query["standby"], []string{"true"}) {
		return nil
	} else if len(query) == 1 {
		return &pb.ReadPoint{Standby: true}
	}
	maxAge, err := model.ParseDuration(query.Get("max_age"))
	if err != nil || len(query) > 2 || len(query["max_age"]) > 1 {
		return nil
	}
	return &pb.ReadPoint{Standby: true, MaxAgeMs: uint64(time.Duration(maxAge).Milliseconds()), AnyAge: maxAge == 0}
}

func writePreconditionFailure(writer http.ResponseWriter, key []byte) {
	failure := &pb.Error{Code: pb.Error_CONDITION_FAILED, Key: key, Message: "the key's version does not satisfy If-Match or If-None-Match"}
	writeJSON(writer, http.StatusPreconditionFailed, status.Convert(convertError(failure)).Proto())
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
	var durability pb.Durability
	if request.URL.RawQuery == "durability=standby" {
		durability = pb.Durability_DURABILITY_STANDBY
	} else if !checkQueryIsEmpty(writer, request, keyQueryMessage) {
		return
	}
	required, err := parsePreconditions(request.Header)
	if err != nil {
		writeHTTPError(writer, err)
		return
	}
	mutation := &pb.Mutation{Kind: kind, Key: []byte(request.PathValue("key")), Value: value}
	switch result, err := f.commitConditionally(request.Context(), mutation, required, durability); {
	case err != nil:
		writeHTTPError(writer, convertInterruption(err, pb.Error_OUTCOME_UNKNOWN))
	case result == nil:
		writePreconditionFailure(writer, mutation.Key)
	default:
		if kind == pb.Mutation_PUT {
			writer.Header().Set("ETag", formatEntityTag(result.CommitTimestamp))
		}
		if result.Durability != pb.Durability_DURABILITY_UNSPECIFIED {
			writer.Header().Set(durabilityHeader, strings.ToLower(strings.TrimPrefix(result.Durability.String(), "DURABILITY_")))
		}
		writer.Header().Set(versionHeader, strconv.FormatUint(result.CommitTimestamp, 10))
		writer.WriteHeader(http.StatusNoContent)
	}
}

// commitConditionally returns nil if required does not hold.
func (f *frontend) commitConditionally(ctx context.Context, mutation *pb.Mutation, required preconditions, durability pb.Durability) (*pb.CommitResponse, error) {
	newCommit := func(conditions ...*pb.Condition) *pb.CommitRequest {
		return &pb.CommitRequest{Conditions: conditions, Mutations: []*pb.Mutation{mutation}, Durability: durability}
	}
	if conditions, isEquivalent := required.convertToConditions(mutation.Key); isEquivalent {
		return f.tryCommit(ctx, newCommit(conditions...))
	}
	// A failed precondition would otherwise hide that the caller may not write the key.
	if failure := getCaller(ctx).authorizeRequest(&pb.Request{Commit: newCommit()}); failure != nil {
		return nil, convertError(failure)
	}
	for range maxConditionalAttempts {
		response, err := f.callGateway(ctx, &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{mutation.Key}}}, false)
		if err != nil {
			return nil, err
		}
		version := response.Get.Values[0].Version
		if required.findFailedHeader(version) != "" {
			if durability != pb.Durability_DURABILITY_UNSPECIFIED {
				// The failure may show the write of an earlier request, whose outcome the caller does not know.
				_, err = f.tryCommit(ctx, &pb.CommitRequest{ReadPoint: &pb.ReadPoint{Timeline: response.Get.ReadPoint.Timeline}, Durability: durability})
			}
			return nil, err
		}
		unchanged := &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: mutation.Key, Version: version}
		if result, err := f.tryCommit(ctx, newCommit(unchanged)); result != nil || err != nil {
			return result, err
		}
	}
	return nil, convertError(&pb.Error{Code: pb.Error_CONFLICT, Key: mutation.Key, Message: "the key kept changing while its version was compared"})
}

// tryCommit returns nil if a condition has failed.
func (f *frontend) tryCommit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	response, err := f.callGateway(ctx, &pb.Request{Commit: request}, false)
	if findErrorCode(err) == pb.Error_CONDITION_FAILED {
		return nil, nil
	}
	return response.GetCommit(), err
}

// checkQueryIsEmpty refuses a request with message if it has a query, which would otherwise be ignored.
func checkQueryIsEmpty(writer http.ResponseWriter, request *http.Request, message string) bool {
	if request.URL.RawQuery == "" && !request.URL.ForceQuery {
		return true
	}
	writeHTTPError(writer, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: message}))
	return false
}

// rejectUncleanKeyPaths keeps http.ServeMux from redirecting a key such as "a//b" to the key "a/b".
// A redirect that only cleans the part before the key changes the key too, because it escapes the path a second time.
func rejectUncleanKeyPaths(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RawPath != "" {
			request = request.Clone(request.Context())
			request.URL.RawPath = completeEscaping(request.URL.RawPath)
		}
		escaped := request.URL.EscapedPath()
		if strings.Contains(request.URL.Path, "/keys/") && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
			writeHTTPError(writer, convertError(&pb.Error{
				Code:    pb.Error_INVALID_ARGUMENT,
				Message: `the path has an empty, "." or ".." segment; end the base URL without "/", write "/" in a key as %2F, and "." as %2E`,
			}))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// completeEscaping escapes the bytes of rawPath that the caller has left literal, such as braces.
// With one of those, url.URL.EscapedPath would discard rawPath, and turn "%2F" into a separator.
func completeEscaping(rawPath string) string {
	return strings.ReplaceAll((&url.URL{Path: rawPath}).EscapedPath(), "%25", "%")
}
