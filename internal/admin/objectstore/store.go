// Package objectstore keeps immutable objects in a directory or an S3-compatible bucket.
//
// An object appears whole and durable or not at all, and is never replaced.
package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Store is a directory of objects. It is safe for concurrent use.
type Store interface {
	// Create writes an object. It may be repeated. Its error matches fs.ErrExist if name has other data.
	Create(ctx context.Context, name string, data []byte) error
	// Stage does the slow part of a Create ahead, so that objects that must appear in order can be sent concurrently.
	// Only create, which may be called once, makes the object appear. The end of ctx discards it.
	// Its error matches ErrOverwritesObjects if the store would let a second writer replace the object.
	Stage(ctx context.Context, name string, data []byte) (create func() error)
	// Read returns length bytes from offset, or fewer at the end of the object.
	// Its error matches fs.ErrNotExist if there is no such object.
	Read(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List iterates over the objects and subdirectories with names above after. The objects are in ascending order.
	List(ctx context.Context, after string) iter.Seq2[Entry, error]
	// Delete removes an object. An absent one is not an error.
	Delete(ctx context.Context, name string) error
	// Join returns the subdirectory name, which exists while it has objects.
	Join(name string) Store
	// String returns the location, without credentials.
	String() string
}

// Entry is an object or a subdirectory.
type Entry struct {
	Name string
	// Size is zero if the object's metadata is damaged.
	Size int64
}

var errCredentialsInURL = errors.New("has a user name or password; credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")

// Open returns the store at location: a path, a file:// URL, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
//
// It refuses every part of a URL that could hold a secret, and its errors quote none.
// A location that it accepts may therefore go into logs.
func Open(location string) (Store, error) {
	if location == "" {
		return nil, errors.New("the location of the backup is empty")
	}
	if !strings.Contains(location, "://") {
		return directory(location), nil
	}
	parsed, err := url.Parse(location)
	switch {
	case err != nil:
		// The library's error quotes parts of the URL, and takes a password with a slash for a port.
		return nil, errors.New("the URL of the backup is malformed, expected file:///PATH or s3://BUCKET/PREFIX")
	case parsed.User != nil:
		return nil, fmt.Errorf("the URL of the backup %w", errCredentialsInURL)
	case parsed.Scheme == "s3":
		return openBucket(parsed)
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "" && parsed.RawQuery == "" && parsed.Fragment == "":
		return directory(parsed.Path), nil
	}
	return nil, fmt.Errorf("the %s:// location is not a path, a file:///PATH URL or an s3://BUCKET/PREFIX URL", parsed.Scheme)
}

// acceptRepeatedCreate returns nil in place of createErr if an earlier attempt has already stored data.
func acceptRepeatedCreate(ctx context.Context, store Store, name string, data []byte, createErr error) error {
	if errors.Is(createErr, fs.ErrExist) {
		if existing, err := store.Read(ctx, name, 0, int64(len(data))+1); err != nil || bytes.Equal(existing, data) {
			return err
		}
	}
	return createErr
}

// streamChunkBytes is the size of the reads of NewReader.
const streamChunkBytes = 2 << 20

// NewReader returns the contents of an object. It keeps no connection or file open between calls.
func NewReader(ctx context.Context, store Store, name string) io.Reader {
	return &reader{ctx: ctx, store: store, name: name}
}

type reader struct {
	ctx    context.Context
	store  Store
	name   string
	offset int64
	unread []byte
	isLast bool
}

func (r *reader) Read(buffer []byte) (count int, err error) {
	if len(r.unread) == 0 && !r.isLast {
		if r.unread, err = r.store.Read(r.ctx, r.name, r.offset, streamChunkBytes); err != nil {
			return 0, err
		}
		r.offset, r.isLast = r.offset+streamChunkBytes, len(r.unread) < streamChunkBytes
	}
	if len(r.unread) == 0 {
		return 0, io.EOF
	}
	count = copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// concurrentDeleteCount bounds the requests of DeleteBefore.
const concurrentDeleteCount = 16

// DeleteBefore removes the objects with names below end. An empty end means all of them.
func DeleteBefore(ctx context.Context, store Store, end string) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(concurrentDeleteCount)
	for entry, err := range store.List(ctx, "") {
		if err != nil || end != "" && entry.Name >= end {
			return cmp.Or(deletions.Wait(), err)
		}
		deletions.Go(func() error { return store.Delete(ctx, entry.Name) })
	}
	return deletions.Wait()
}
