package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/jinhai-freight/plimsoll/internal/storage/table"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// shippingFS is a prototype of building tables on one replica for all. It streams the output of
// every compaction over TLS to a follower, which checks it, writes it and syncs it.
type shippingFS struct {
	vfs.FS
	follower *httptest.Server
}

var shippedBytes, followerNanoseconds atomic.Int64

func newShippingFS() shippingFS {
	return shippingFS{vfs.Default, httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		start := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
		if err := receiveTable(request.Body); err != nil {
			log.Fatal(err)
		}
		followerNanoseconds.Add(int64(getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start))
	}))}
}

func receiveTable(body io.Reader) error {
	file, err := os.CreateTemp("", "follower")
	if err != nil {
		return err
	}
	var verifier table.Verifier
	for buffer := make([]byte, 256<<10); err == nil; {
		count, _ := io.ReadFull(body, buffer)
		if count == 0 {
			break
		}
		shippedBytes.Add(int64(count))
		if err = verifier.Append(buffer[:count]); err == nil {
			_, err = file.Write(buffer[:count])
		}
	}
	return errors.Join(err, verifier.Finish(), file.Sync(), file.Close(), os.Remove(file.Name()))
}

func (fs shippingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != tiers.CompactionWrites {
		return file, err
	}
	reader, writer := io.Pipe()
	shipped := &shippedFile{File: file, pipe: writer, buffer: bufio.NewWriterSize(writer, 256<<10), done: make(chan error)}
	go func() {
		response, err := fs.follower.Client().Post(fs.follower.URL, "", reader)
		if err == nil {
			err = response.Body.Close()
		}
		shipped.done <- err
	}()
	return shipped, nil
}

type shippedFile struct {
	vfs.File
	pipe   *io.PipeWriter
	buffer *bufio.Writer
	done   chan error
}

func (file *shippedFile) Write(data []byte) (int, error) {
	return io.MultiWriter(file.buffer, file.File).Write(data)
}

func (file *shippedFile) Close() error {
	return errors.Join(file.buffer.Flush(), file.pipe.Close(), <-file.done, file.File.Close())
}

func printShippingCost(commitCount float64) {
	fmt.Printf("        a follower receives %.0f B and takes %.1f us per commit, which cpu-us includes\n",
		float64(shippedBytes.Swap(0))/commitCount, float64(followerNanoseconds.Swap(0))/1000/commitCount)
}
