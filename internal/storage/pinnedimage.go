package storage

import "errors"

// Errors of a PinnedImage.
var (
	// ErrImagePending reports that some commits of a pinned snapshot are only in memory.
	ErrImagePending = errors.New("no checkpoint has reached the snapshot yet")
	// ErrNoImage reports a base whose rows are in a format without images.
	ErrNoImage = errors.New("the replica still has rows in the storage format of deployment version 1")
	// ErrUnpinned reports a snapshot without a holder.
	ErrUnpinned = errors.New("the snapshot is not pinned on this replica")
)

// PinnedImage is the image of a PinnedSnapshot. It must be closed.
type PinnedImage struct {
	pinned   *PinnedSnapshot
	snapshot *Snapshot
}

// OpenImage does not block. It requires that pinned has a holder.
func (pinned *PinnedSnapshot) OpenImage() (*PinnedImage, error) {
	snapshot := pinned.OpenSnapshot()
	if snapshot.view.timestamp != pinned.timestamp && len(snapshot.delta.segments) > 0 {
		snapshot.Close()
		return nil, ErrImagePending
	}
	return &PinnedImage{pinned, snapshot}, nil
}

// Close does not block.
func (image *PinnedImage) Close() { image.snapshot.Close() }

// Read verifies the image, and passes it to consume in parts of partBytes, which consume may retain. It blocks.
// It stops once the snapshot is released, so that a node can always give up its space.
func (image *PinnedImage) Read(partBytes int64, consume func(part []byte) error) error {
	if image.snapshot.view.estimatedBytes == 0 {
		return nil
	}
	source, isSource := image.snapshot.view.View.(ImageSource)
	if !isSource || source.GetImageBytes() == 0 {
		return ErrNoImage
	}
	reader, imageBytes := source.NewImageReader(), source.GetImageBytes()
	for offset := int64(0); offset < imageBytes; offset += partBytes {
		if image.pinned.holderCount.Load() == 0 {
			return ErrUnpinned
		}
		part := make([]byte, min(partBytes, imageBytes-offset))
		if err := reader.ReadImage(part, offset); err != nil {
			return err
		}
		if err := consume(part); err != nil {
			return err
		}
	}
	return nil
}

// SeedTarget is a Base that can start with the image of another deployment.
type SeedTarget interface {
	// WriteSeedImage stores the image that read passes to its argument, into a base without rows. All rows get
	// the version kv.SeedTimestamp, and the system keys are dropped. The base keeps the timestamp zero.
	WriteSeedImage(read func(write func(data []byte) error) error) error
}
