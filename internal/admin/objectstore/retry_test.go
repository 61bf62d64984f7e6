package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetriesOutlastServerErrors(t *testing.T) {
	// The library gives up after ten responses with the status 503, and after one with 409.
	for code, test := range map[string]struct {
		status, failureCount int
		isRetried            bool
	}{
		"SlowDown":                   {http.StatusServiceUnavailable, 11, true},
		"ConditionalRequestConflict": {http.StatusConflict, 2, true},
		"AccessDenied":               {http.StatusForbidden, 1, false},
	} {
		var requestCount, reportCount atomic.Int64
		store := WithRetries(openMockBucket(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) <= int64(test.failureCount) {
				http.Error(w, fmt.Sprintf("<Error><Code>%s</Code></Error>", code), test.status)
			}
		}), RetryPolicy{Timeout: time.Minute, OnRetry: func(error) { reportCount.Add(1) }})
		err := store.Join("directory").Create(t.Context(), "name", []byte("data"))
		require.Equal(t, test.isRetried, err == nil, "%s: %v", code, err)
		require.Equal(t, test.isRetried, reportCount.Load() == 1, code)
	}
}

func TestRetriesEndAtTheirTimeout(t *testing.T) {
	store := WithRetries(openMockBucket(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>OperationAborted</Code></Error>", http.StatusConflict)
	}), RetryPolicy{Timeout: 200 * time.Millisecond, OnRetry: func(error) {}})
	require.ErrorContains(t, store.Delete(t.Context(), "name"), "retried for 200ms")
}

func TestRetriedListingYieldsEachEntryOnce(t *testing.T) {
	var hasFailed atomic.Bool
	store := WithRetries(openMockBucket(t, time.Minute, func(w http.ResponseWriter, request *http.Request) {
		switch {
		case !request.URL.Query().Has("continuation-token"):
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken><Contents><Key>a</Key></Contents></ListBucketResult>")
		case !hasFailed.Swap(true):
			http.Error(w, "<Error><Code>OperationAborted</Code></Error>", http.StatusConflict)
		default:
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>b</Key></Contents></ListBucketResult>")
		}
	}), RetryPolicy{Timeout: time.Minute, OnRetry: func(error) {}})
	var names []string
	for entry, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		names = append(names, entry.Name)
	}
	require.Equal(t, []string{"a", "b"}, names)
}

func TestErrorsOfADirectoryAreNotRetried(t *testing.T) {
	store := WithRetries(directory(t.TempDir()), RetryPolicy{Timeout: time.Minute, OnRetry: func(err error) { t.Errorf("retried after %v", err) }})
	require.NoError(t, store.Create(t.Context(), "file", nil))
	_, err := store.Join("file").Read(t.Context(), "name", 0, 1)
	require.True(t, err != nil && !errors.Is(err, fs.ErrNotExist), err)
}
