package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	// partBytes is the smallest part that S3 accepts.
	partBytes           = 5 << 20
	concurrentPartCount = 8
)

// Stage uses a multipart upload, whose completion creates the object. An object of one part is not sent ahead.
func (b bucket) Stage(ctx context.Context, name string, data []byte) (create func() error) {
	createIfAbsent := b.stageIfAbsent(ctx, name, data)
	return func() error {
		if err := acceptRepeatedCreate(ctx, b, name, data, createIfAbsent()); err != nil {
			return err
		}
		return b.checkRefusesOverwrite(ctx, name, data)
	}
}

// stageIfAbsent is Stage with an error that matches fs.ErrExist for any existing object.
func (b bucket) stageIfAbsent(ctx context.Context, name string, data []byte) (create func() error) {
	if len(data) <= partBytes {
		return func() error { return b.putIfAbsent(ctx, name, data) }
	}
	upload := &multipartUpload{core: minio.Core{Client: b.client}, bucket: b.name, key: b.prefix + name, idleTimeout: b.idleTimeout}
	err := upload.sendParts(ctx, data)
	cancelAbort := context.AfterFunc(ctx, func() { upload.abort(ctx) })
	return func() error {
		if !cancelAbort() {
			return ctx.Err()
		}
		if err == nil {
			err = upload.complete(ctx)
		}
		if err != nil {
			upload.abort(ctx)
		}
		return b.convertError("create", name, err)
	}
}

type multipartUpload struct {
	core            minio.Core
	bucket, key, id string
	parts           []minio.CompletePart
	idleTimeout     time.Duration
}

func (u *multipartUpload) sendParts(ctx context.Context, data []byte) (err error) {
	ctx, timer := startIdleTimer(ctx, u.idleTimeout)
	defer timer.close()
	if u.id, err = u.core.NewMultipartUpload(ctx, u.bucket, u.key, minio.PutObjectOptions{}); err != nil {
		return err
	}
	chunks := slices.Collect(slices.Chunk(data, partBytes))
	u.parts = make([]minio.CompletePart, len(chunks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentPartCount)
	for index, chunk := range chunks {
		group.Go(func() error {
			checksum := md5.Sum(chunk)
			options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(checksum[:]), DisableContentSha256: true}
			part, err := u.core.PutObjectPart(ctx, u.bucket, u.key, u.id, index+1, bytes.NewReader(chunk), int64(len(chunk)), options)
			u.parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: part.ETag}
			return err
		})
	}
	return group.Wait()
}

func (u *multipartUpload) complete(ctx context.Context) error {
	ctx, timer := startIdleTimer(ctx, u.idleTimeout)
	defer timer.close()
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	_, err := u.core.CompleteMultipartUpload(ctx, u.bucket, u.key, u.id, u.parts, options)
	return err
}

// abort frees the parts, even if ctx has ended. If it fails, they only take space.
func (u *multipartUpload) abort(ctx context.Context) {
	ctx, timer := startIdleTimer(context.WithoutCancel(ctx), u.idleTimeout)
	defer timer.close()
	if u.id != "" {
		_ = u.core.AbortMultipartUpload(ctx, u.bucket, u.key, u.id)
	}
}
