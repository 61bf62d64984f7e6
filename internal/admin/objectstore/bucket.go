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
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// requestTimeout bounds one call, with the library's retries.
	requestTimeout = 2 * time.Minute
	// maxReadAttempts covers responses that break off, which the library does not retry.
	maxReadAttempts = 3
)

// bucket is a Store on an S3-compatible server.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(location *url.URL) (Store, error) {
	if location.User != nil || location.Host == "" {
		return nil, errors.New("expected s3://BUCKET/PREFIX; credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	parameters := location.Query()
	for name := range parameters {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL of the backup has the unknown parameter %q, expected endpoint or region", name)
		}
	}
	endpointText := cmp.Or(parameters.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q is not http://HOST:PORT or https://HOST:PORT", endpointText)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  findCredentials(),
		Secure: endpoint.Scheme == "https",
		Region: cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
	})
	root := bucket{client: client, name: location.Host}
	if prefix := strings.Trim(location.Path, "/"); prefix != "" {
		return root.Join(prefix), err
	}
	return root, err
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
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The server checks the MD5 before it stores the object.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return acceptRepeatedCreate(ctx, b, name, data, b.convertError("create", name, err))
}

func (b bucket) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
		if minio.ToErrorResponse(err).Code == minio.InvalidRange {
			return nil, nil
		} else if err != nil {
			return nil, b.convertError("read", name, err)
		}
		data := make([]byte, max(0, min(length, info.Size)))
		_, err = io.ReadFull(body, data)
		body.Close()
		if err == nil || attempt == maxReadAttempts {
			return data, b.convertError("read", name, err)
		}
	}
}

func (b bucket) List(ctx context.Context, after string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix}
		if after != "" {
			options.StartAfter = b.prefix + after
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				yield(Entry{}, b.convertError("list", "", object.Err))
				return
			}
			// Some tools create an object for the directory itself, whose name is empty here.
			if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, b.prefix), "/"); name > after && !yield(Entry{name, object.Size}, nil) {
				return
			}
		}
		// The library ends a cancelled listing without an error.
		if err := ctx.Err(); err != nil {
			yield(Entry{}, err)
		}
	}
}

func (b bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.convertError("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
