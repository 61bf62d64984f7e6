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
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// defaultIdleTimeout ends a call that transfers nothing for so long, also across the library's retries.
	defaultIdleTimeout = 2 * time.Minute
	// maxReadAttempts covers responses that break off, which the library does not retry.
	maxReadAttempts = 3
)

// bucket is a Store on an S3-compatible server.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty or ends with a slash.
	prefix      string
	idleTimeout time.Duration
	// refusesOverwrite is set once the server has refused to replace an object. All subdirectories share it.
	refusesOverwrite *atomic.Bool
}

// ErrOverwritesObjects reports a server on which two writers would replace each other's objects.
var ErrOverwritesObjects = errors.New("the S3 server ignores If-None-Match, so a second process could replace this one's files: use a server that honours it, or a directory")

func openBucket(location *url.URL) (Store, error) {
	if location.Host == "" || strings.Contains(location.Host, ":") {
		return nil, errors.New("the URL of the backup has no valid bucket name, expected s3://BUCKET/PREFIX")
	}
	parameters, err := parseParameters(location)
	if err != nil {
		return nil, err
	}
	endpoint, err := parseEndpoint(cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: transport,
		Creds:     findCredentials(),
		Secure:    endpoint.Scheme == "https",
		Region:    cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
	})
	root := bucket{client: client, name: location.Host, idleTimeout: defaultIdleTimeout, refusesOverwrite: new(atomic.Bool)}
	if prefix := strings.Trim(location.Path, "/"); prefix != "" {
		return root.Join(prefix), err
	}
	return root, err
}

func parseEndpoint(text string) (*url.URL, error) {
	if strings.Contains(text, "@") {
		return nil, fmt.Errorf("the S3 endpoint %w", errCredentialsInURL)
	}
	if endpoint, err := url.Parse(text); err == nil {
		isHTTP := endpoint.Scheme == "http" || endpoint.Scheme == "https"
		endsAfterHost := strings.Trim(endpoint.Path, "/") == "" && endpoint.RawQuery == "" && endpoint.Fragment == ""
		if isHTTP && endsAfterHost {
			return endpoint, nil
		}
	}
	return nil, errors.New("the S3 endpoint is not http://HOST:PORT or https://HOST:PORT")
}

// parseParameters refuses a query of which any part would be ignored, because the default endpoint would then get the backup.
func parseParameters(location *url.URL) (url.Values, error) {
	parameters, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("the parameters in the URL of the backup are malformed: %w", err)
	}
	// An ampersand in a password would make its rest the name of a parameter, which an error below quotes.
	if strings.Contains(location.RawQuery, "@") {
		return nil, fmt.Errorf("the URL of the backup %w", errCredentialsInURL)
	}
	if location.Fragment != "" {
		return nil, errors.New("the URL of the backup has a fragment: write # as %23")
	}
	for name, values := range parameters {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL of the backup has the unknown parameter %q, expected endpoint or region", name)
		}
		if len(values) != 1 || values[0] == "" {
			return nil, fmt.Errorf("the parameter %q in the URL of the backup must have exactly one value", name)
		}
	}
	return parameters, nil
}

// findCredentials tries the sources in the order of the AWS tools.
func findCredentials() *credentials.Credentials {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	return credentials.NewChainCredentials(providers)
}

func (b bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

func (b bucket) Join(name string) Store {
	b.prefix += name + "/"
	return b
}

func (b bucket) convertError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return &fs.PathError{Op: operation, Path: b.String() + "/" + name, Err: err}
}

func (b bucket) Create(ctx context.Context, name string, data []byte) error {
	return acceptRepeatedCreate(ctx, b, name, data, b.putIfAbsent(ctx, name, data))
}

// checkRefusesOverwrite sends the existing object name again, until the server has refused that once.
func (b bucket) checkRefusesOverwrite(ctx context.Context, name string, data []byte) error {
	if b.refusesOverwrite.Load() {
		return nil
	}
	err := b.stageIfAbsent(ctx, name, data)()
	if !errors.Is(err, fs.ErrExist) {
		return cmp.Or(err, ErrOverwritesObjects)
	}
	b.refusesOverwrite.Store(true)
	return nil
}

func (b bucket) putIfAbsent(ctx context.Context, name string, data []byte) error {
	ctx, timer := startIdleTimer(ctx, b.idleTimeout)
	defer timer.close()
	// The server checks the MD5 before it stores the object.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.convertError("create", name, err)
}

func (b bucket) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, timer := startIdleTimer(ctx, b.idleTimeout)
	defer timer.close()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		body, info, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
		if minio.ToErrorResponse(err).Code == minio.InvalidRange {
			return nil, nil
		} else if err != nil {
			return nil, b.convertError("read", name, err)
		}
		data, err := readBody(body, info.Size, header, length)
		body.Close()
		if err == nil || attempt == maxReadAttempts {
			return data, b.convertError("read", name, err)
		}
	}
}

// readBody returns at most maxLength bytes of a response. size is negative if it has no Content-Length.
func readBody(body io.Reader, size int64, header http.Header, maxLength int64) ([]byte, error) {
	var first, last int64
	if _, err := fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/", &first, &last); size < 0 && err == nil {
		size = last - first + 1
	}
	if size < 0 {
		return io.ReadAll(io.LimitReader(body, maxLength))
	}
	data := make([]byte, min(maxLength, size))
	_, err := io.ReadFull(body, data)
	return data, err
}

func (b bucket) List(ctx context.Context, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		ctx, timer := startIdleTimer(ctx, b.idleTimeout)
		defer timer.close()
		options := minio.ListObjectsOptions{Prefix: b.prefix}
		if after != "" {
			options.StartAfter = b.prefix + after
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				yield(Entry{}, b.convertError("list", "", object.Err))
				return
			}
			timer.pause()
			// Some tools create an object for the directory itself, whose name is empty here.
			if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, b.prefix), "/"); name > after && !yield(Entry{name, object.Size}, nil) {
				return
			}
			timer.restart()
		}
		// The library ends a cancelled listing without an error.
		if err := context.Cause(ctx); err != nil {
			yield(Entry{}, b.convertError("list", "", err))
		}
	}
}

func (b bucket) Delete(ctx context.Context, name string) error {
	ctx, timer := startIdleTimer(ctx, b.idleTimeout)
	defer timer.close()
	return b.convertError("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
