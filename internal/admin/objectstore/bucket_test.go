package objectstore

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openMockBucket returns a bucket whose requests go to handle, on loopback.
func openMockBucket(t *testing.T, idleTimeout time.Duration, handle http.HandlerFunc) bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		handle(w, request)
	}))
	t.Cleanup(server.Close)
	store, err := Open("s3://backups?region=us-east-1&endpoint=" + server.URL)
	require.NoError(t, err)
	mock := store.(bucket)
	mock.idleTimeout = idleTimeout
	return mock
}

func TestNotFoundWithoutErrorCodeIsRetried(t *testing.T) {
	var requestCount atomic.Int64
	store := openMockBucket(t, time.Minute, func(w http.ResponseWriter, request *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			http.NotFound(w, request)
		case 2:
			fmt.Fprint(w, "contents")
		default:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	})
	data, err := store.Read(t.Context(), "present", 0, 100)
	require.NoError(t, err)
	require.Equal(t, "contents", string(data))
	_, err = store.Read(t.Context(), "absent", 0, 100)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestResponseWithoutContentLengthIsReadWhole(t *testing.T) {
	for _, contentRange := range []string{"", "bytes 0-7/8"} {
		store := openMockBucket(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", contentRange)
			w.(http.Flusher).Flush()
			fmt.Fprint(w, "contents")
		})
		data, err := store.Read(t.Context(), "object", 0, 100)
		require.NoError(t, err)
		require.Equal(t, "contents", string(data))
	}
}

func TestStalledListingTimesOut(t *testing.T) {
	store := openMockBucket(t, 200*time.Millisecond, func(w http.ResponseWriter, request *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		w.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var listErr error
	for _, listErr = range store.List(ctx, "") {
	}
	require.ErrorIs(t, listErr, context.DeadlineExceeded)
	require.NoError(t, ctx.Err())
}

func TestUploadMayTakeLongerThanTheIdleTimeout(t *testing.T) {
	const idleTimeout, chunkBytes, chunkCount = 3 * time.Second, 256 << 10, 200
	store := openMockBucket(t, idleTimeout, func(_ http.ResponseWriter, request *http.Request) {
		for range chunkCount {
			_, _ = io.CopyN(io.Discard, request.Body, chunkBytes) // The client reports a failure.
			time.Sleep(3 * idleTimeout / 2 / chunkCount)
		}
	})
	require.NoError(t, store.Create(t.Context(), "object", make([]byte, chunkCount*chunkBytes)))
}

func TestRotatedCredentialsFileIsReadAgain(t *testing.T) {
	var authorization atomic.Value
	store := openMockBucket(t, time.Minute, func(w http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Header.Get("Authorization"))
		w.WriteHeader(http.StatusNoContent)
	})
	path := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_ACCESS_KEY": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SECRET_KEY": "", "AWS_PROFILE": "",
		"AWS_SHARED_CREDENTIALS_FILE": path, "AWS_CONFIG_FILE": path,
	} {
		t.Setenv(name, value)
	}
	for _, keyID := range []string{"first-key", "second-key"} {
		require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = "+keyID+"\naws_secret_access_key = test-secret\n"), 0o600))
		require.NoError(t, store.Delete(t.Context(), "object"))
		require.Contains(t, authorization.Load(), keyID)
	}
}

func TestServerThatOverwritesObjectsIsRefused(t *testing.T) {
	for _, isConditionHonoured := range []bool{false, true} {
		var putCount atomic.Int64
		store := openMockBucket(t, time.Minute, func(w http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/first") && putCount.Add(1) > 1 && isConditionHonoured {
				http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
			}
		})
		for _, name := range []string{"first", "second"} {
			if err := store.Join("log").Stage(t.Context(), name, []byte("segment"))(); isConditionHonoured {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrOverwritesObjects)
			}
		}
	}
}

func TestServerThatOverwritesLargeObjectsIsRefused(t *testing.T) {
	store := openMockBucket(t, time.Minute, func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.URL.Query().Has("uploads") {
			fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		} else if request.Method == http.MethodPost {
			fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
		}
	})
	require.ErrorIs(t, store.Stage(t.Context(), "first", make([]byte, partBytes+1))(), ErrOverwritesObjects)
}
