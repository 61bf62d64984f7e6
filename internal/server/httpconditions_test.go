package server_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

func (e *endpoint) fetchEntityTag(t *testing.T, key string) string {
	t.Helper()
	response, err := e.httpClient.Head(e.baseURL + "/v1/keys/" + key)
	requireSuccess(t, err)
	defer response.Body.Close()
	return response.Header.Get("ETag")
}

func TestHTTPPreconditions(t *testing.T) {
	t.Parallel()
	node := connect(t, startSingleNode(t, localcluster.Options{}), "")
	const get, put, remove = "GET /v1/keys/k", "PUT /v1/keys/k", "DELETE /v1/keys/k"
	for _, tag := range []string{"*", `"0"`, `"1"`} {
		node.expectHTTP(t, put, "wrong", http.StatusPreconditionFailed, "CONDITION_FAILED", "If-Match", tag)
	}
	node.expectHTTP(t, put, "first", http.StatusNoContent, "", "If-None-Match", "*")
	tag := node.fetchEntityTag(t, "k")

	for _, line := range []string{put, remove} {
		for _, headers := range [][]string{
			{"If-None-Match", "*"}, {"If-None-Match", `"1", W/` + tag}, {"If-Match", `"1"`}, {"If-Match", `"1", "a,b"`},
			{"If-Match", "W/" + tag}, {"If-Match", `"0` + tag[1:]}, {"If-Match", tag, "If-None-Match", "*"},
		} {
			node.expectHTTP(t, line, "wrong", http.StatusPreconditionFailed, "CONDITION_FAILED", headers...)
		}
		const date = "Sat, 29 Oct 1994 19:43:31 GMT"
		for _, headers := range [][]string{
			{"If-Match", "1"}, {"If-Match", ""}, {"If-None-Match", `*, "1"`}, {"If-Unmodified-Since", date}, {"If-Modified-Since", date},
			{"If-Range", tag}, {"If", "([" + tag + "])"}, {"If-Mach", tag}, {"Content-Range", "bytes 0-4/10"},
		} {
			node.expectHTTP(t, line, "wrong", http.StatusBadRequest, headers[0], headers...)
		}
	}
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", `{"mutations":[{"kind":"DELETE","key":"aw=="}]}`, http.StatusBadRequest, "If-Match", "If-Match", tag)
	node.expectHTTP(t, get, "", http.StatusOK, "first", "If-Match", tag, "If-None-Match", `"1"`)
	node.expectHTTP(t, get, "", http.StatusNotModified, "", "If-None-Match", tag)
	node.expectHTTP(t, get, "", http.StatusPreconditionFailed, "", "If-Match", `"1"`)

	// Of concurrent writers with the same tag, one wins.
	for _, format := range []string{"%s", `"1", %s`} {
		var writers sync.WaitGroup
		var successCount atomic.Int32
		header := fmt.Sprintf(format, node.fetchEntityTag(t, "k"))
		for range 8 {
			writers.Go(func() {
				if statusCode, _ := node.sendHTTP(t, put, "next", "If-Match", header); statusCode == http.StatusNoContent {
					successCount.Add(1)
				}
			})
		}
		if writers.Wait(); successCount.Load() != 1 {
			t.Errorf("%d writers with If-Match: %s succeeded, expected 1", successCount.Load(), header)
		}
	}
	node.expectHTTP(t, put, "last", http.StatusNoContent, "", "If-None-Match", tag)
	node.expectHTTP(t, remove, "", http.StatusNoContent, "", "If-Match", node.fetchEntityTag(t, "k"))
	node.expectHTTP(t, get, "", http.StatusNotFound, "")
}
