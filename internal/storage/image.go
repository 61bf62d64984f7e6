package storage

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

// An image is the rows of a View as its base stores them. A large full copy fetches the
// source's image, which neither side has to merge, encode or compress, into a partial
// copy. It then fetches the rows that the source's snapshot has changed since.

// minImageBytes is the size below which a full copy takes seconds either way, and goes by rows for the smaller pieces.
const minImageBytes = 64 << 20

// imageFieldNumber is that of diffpb.Response.Image.
const imageFieldNumber protowire.Number = 10

// ImageSource is a View that may have an image.
type ImageSource interface {
	// GetImageBytes returns the size of the image, or zero if there is none.
	GetImageBytes() int64
	// NewImageReader returns a reader that is valid as long as the View.
	NewImageReader() ImageReader
}

// ImageReader reads an image in order, and may repeat parts. It is not safe for concurrent use.
type ImageReader interface {
	// ReadImage fills data from an offset of the image. It fails if the stored rows are damaged.
	ReadImage(data []byte, offset int64) error
}

// ImageTarget is a Base that may accept an image.
type ImageTarget interface {
	// NewImageWriter returns false unless the base has no rows and may store the format of images.
	NewImageWriter(meta []Meta) (ImageWriter, bool)
	// NewCopyBatch is NewBatch(false) for a full copy by rows, whose writes are paced like those of an image.
	NewCopyBatch() (Batch, error)
}

// ImageWriter receives an image in order. Whenever a key range is complete, it commits the rows
// with the timestamp zero and its metadata. No Batch may commit until it is closed.
type ImageWriter interface {
	// Append returns ErrPieceNotCommitted if a commit fails.
	Append(data []byte) error
	// Close discards what has not been committed.
	Close()
}

// offerImage describes the image of the snapshot's base in response, and keeps it for later requests.
func (export *Export) offerImage(response *responseBuilder) {
	if source, isSource := export.snapshot.view.View.(ImageSource); isSource && export.imageView == nil {
		export.imageView, export.imageReader = export.snapshot.view.acquire(), source.NewImageReader()
	}
	if view := export.imageView; view != nil {
		response.ImageBytes, response.ImageTimestamp = view.View.(ImageSource).GetImageBytes(), uint64(view.timestamp)
	}
}

// serveImage encodes response in export.imagePart, and reads the part straight into it.
func (export *Export) serveImage(request *diffpb.ImageRequest, response *responseBuilder) error {
	if export.imageView == nil {
		return errors.New("no image was offered")
	}
	source := export.imageView.View.(ImageSource)
	if request.Offset < 0 || request.Offset >= source.GetImageBytes() {
		return fmt.Errorf("offset %d is outside the image of %d bytes", request.Offset, source.GetImageBytes())
	}
	header, err := response.MarshalVT()
	if err != nil {
		return err
	}
	partBytes := int(min(int64(response.remainingBytes), source.GetImageBytes()-request.Offset))
	header = protowire.AppendVarint(protowire.AppendTag(header, imageFieldNumber, protowire.BytesType), uint64(partBytes))
	export.imagePart = slices.Grow(append(export.imagePart[:0], header...), partBytes)[:len(header)+partBytes]
	return export.imageReader.ReadImage(export.imagePart[len(header):], request.Offset)
}

// IsServingImage reports whether the last response is a part of an image, whose blocks are already compressed.
func (export *Export) IsServingImage() bool { return export.imagePart != nil }

// Close releases the image without blocking. No request may be running.
func (export *Export) Close() {
	if export.imageView != nil {
		export.imageView.release()
		export.imageView, export.imageReader = nil, nil
	}
}

// imageMethod is the diffMethod of a full copy by image.
type imageMethod struct {
	// writer is nil once the image is complete.
	writer            ImageWriter
	offset, byteCount int64
	// beforeAppend is called with the size of each part.
	beforeAppend func(byteCount int) error
	changedRows  changedRowsMethod
}

// acceptsImage reports whether the Import is a full copy.
func (i *Import) acceptsImage() bool { return i.own.Timestamp() == 0 && i.reportReplaced == nil }

func (i *Import) newBatch(recordKeys bool) (Batch, error) {
	if target, isTarget := i.base.(ImageTarget); isTarget && i.acceptsImage() && !recordKeys {
		return target.NewCopyBatch()
	}
	return i.base.NewBatch(recordKeys)
}

// maybeUseImage replaces the method of a full copy, if both sides can use the image that offer describes.
func (i *Import) maybeUseImage(offer *diffpb.Response) {
	target, isTarget := i.base.(ImageTarget)
	if !isTarget || !i.acceptsImage() || offer.ImageBytes < max(i.MinImageBytes, 1) {
		return
	}
	if writer, ok := target.NewImageWriter([]Meta{partialCopyMarker}); ok {
		i.image = &imageMethod{
			writer: writer, byteCount: offer.ImageBytes,
			changedRows: changedRowsMethod{isWindowOpen: true},
			beforeAppend: func(byteCount int) error {
				i.progress.RowBytes += uint64(byteCount)
				i.committedBytes = i.progress.RowBytes
				_, err := i.readUnchangedMeta()
				return err
			},
		}
		i.method, i.image.changedRows.step.Since = i.image, offer.ImageTimestamp
	}
}

func (method *imageMethod) fillRequest(request *diffpb.Request) (bool, error) {
	if method.writer == nil {
		return method.changedRows.fillRequest(request)
	}
	request.Step = &diffpb.Request_Image{Image: &diffpb.ImageRequest{Offset: method.offset}}
	return true, nil
}

func (method *imageMethod) accept(response *diffpb.Response, stage func(Change) error) error {
	if method.writer == nil {
		return method.changedRows.accept(response, stage)
	}
	if remainingBytes := method.byteCount - method.offset; len(response.Image) == 0 || int64(len(response.Image)) > remainingBytes {
		return fmt.Errorf("the response has %d bytes of the image, expected 1 to %d", len(response.Image), remainingBytes)
	}
	if err := method.beforeAppend(len(response.Image)); err != nil {
		return err
	}
	if err := method.writer.Append(response.Image); err != nil {
		return err
	}
	if method.offset += int64(len(response.Image)); method.offset == method.byteCount {
		method.closeWriter()
	}
	return nil
}

// closeWriter accepts a nil method.
func (method *imageMethod) closeWriter() {
	if method != nil && method.writer != nil {
		method.writer.Close()
		method.writer = nil
	}
}
