package objectstore

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/testing/s3test"
)

// startDelayingProxy returns an endpoint that adds latency to each request, and byteDuration for each byte of it and its response.
func startDelayingProxy(b *testing.B, latency, byteDuration time.Duration) string {
	target, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL_S3"))
	require.NoError(b, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		time.Sleep(latency + byteDuration*time.Duration(response.Request.ContentLength+response.ContentLength))
		return nil
	}
	server := httptest.NewServer(proxy)
	b.Cleanup(server.Close)
	return server.URL
}

// BenchmarkBucket transfers objects of the size of a full log segment, as a continuous backup and a restore do.
func BenchmarkBucket(b *testing.B) {
	const stagedCount, readerCount, readBytes = 5, 8, 4 << 20
	location, data := s3test.StartServer(b), make([]byte, 22<<20)
	_, _ = rand.Read(data) // Never fails.
	for _, link := range []struct{ latency, byteDuration time.Duration }{{0, 0}, {100 * time.Millisecond, time.Second / 40e6}} {
		store, err := Open(location + "?endpoint=" + startDelayingProxy(b, link.latency, link.byteDuration))
		require.NoError(b, err)
		require.NoError(b, store.Create(b.Context(), "read", data))
		b.Run(fmt.Sprint("Create/", link.latency), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for range b.N {
				require.NoError(b, store.Create(b.Context(), rand.Text(), data))
			}
		})
		b.Run(fmt.Sprint("Stage/", link.latency), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			var queue []chan func() error
			for index := range b.N {
				for len(queue) < min(index+stagedCount, b.N) {
					staged := make(chan func() error, 1)
					queue = append(queue, staged)
					go func() { staged <- store.Stage(b.Context(), rand.Text(), data) }()
				}
				require.NoError(b, (<-queue[index])())
			}
		})
		b.Run(fmt.Sprint("Read/", link.latency), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			var readers errgroup.Group
			readers.SetLimit(readerCount)
			for range b.N {
				readers.Go(func() (err error) {
					for offset := 0; offset < len(data) && err == nil; offset += readBytes {
						_, err = store.Read(b.Context(), "read", int64(offset), readBytes)
					}
					return err
				})
			}
			require.NoError(b, readers.Wait())
		})
	}
}
