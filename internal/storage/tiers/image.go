package tiers

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/storage/table"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

// The image of a Version is its imageHeader as one line of JSON, and then its tables in the order of the header.
type imageHeader struct {
	FormatVersion int `json:"format_version"`
	Manifest
}

const (
	imageFormatVersion = 1
	// maxImageHeaderBytes is far more than the manifest of a Tree of 1 TB.
	maxImageHeaderBytes = 64 << 20
	// imageStepBytes is checked and written in about 0.2 ms.
	imageStepBytes = 128 << 10
)

func (version *Version) encodeImageHeader() []byte {
	encoded, _ := json.Marshal(imageHeader{imageFormatVersion, version.GetManifest()}) // Numbers and bytes cannot fail.
	return append(encoded, '\n')
}

// GetImageBytes returns the size of the image.
func (version *Version) GetImageBytes() int64 {
	byteCount := int64(len(version.getImageHeader()))
	for _, f := range version.files {
		byteCount += f.FileBytes
	}
	return byteCount
}

// ImageReader reads the image of a Version. It verifies the tables, because their receiver could only reject them.
type ImageReader struct {
	version *Version
	// verifier has checked verifiedBytes of version.files[fileIndex], and all earlier files.
	verifier      table.Verifier
	fileIndex     int
	verifiedBytes int64
}

// NewImageReader returns a reader that is valid while the caller holds version.
func (version *Version) NewImageReader() *ImageReader { return &ImageReader{version: version} }

// ReadImage fills data, which must end within the image, from offset. It verifies the part that continues the earlier reads.
func (r *ImageReader) ReadImage(data []byte, offset int64) error {
	header := r.version.getImageHeader()
	data = data[copy(data, header[min(offset, int64(len(header))):]):]
	offset = max(offset-int64(len(header)), 0)
	for index, f := range r.version.files {
		part := data[:min(int64(len(data)), max(f.FileBytes-offset, 0))]
		if err := f.ReadStored(part, offset); err != nil {
			return err
		}
		if repeatedBytes := r.verifiedBytes - offset; index == r.fileIndex && repeatedBytes >= 0 && repeatedBytes < int64(len(part)) {
			if err := r.verifyNextPart(part[repeatedBytes:]); err != nil {
				return fmt.Errorf("%s: %w", r.version.tree.getPath(f.Number), err)
			}
		}
		data, offset = data[len(part):], max(offset-f.FileBytes, 0)
	}
	return nil
}

func (r *ImageReader) verifyNextPart(part []byte) error {
	var yielder background.Yielder
	for step := range slices.Chunk(part, imageStepBytes) {
		if err := r.verifier.Append(step); err != nil {
			return err
		}
		yielder.Yield()
	}
	if r.verifiedBytes += int64(len(part)); r.verifiedBytes < r.version.files[r.fileIndex].FileBytes {
		return nil
	}
	r.fileIndex, r.verifiedBytes = r.fileIndex+1, 0
	return r.verifier.Finish()
}

// ImageWriter copies an image into an empty Tree, which does not compact meanwhile.
type ImageWriter struct {
	tree *Tree
	// sequence is the one that the Tree is expected to have.
	sequence uint64
	isSeed   bool

	headerLine []byte
	// header is nil until headerLine is complete.
	header *imageHeader
	// files has the complete tables by their numbers in header.
	files map[uint64]*file
	// partitionCount is the number of partitions that are in an Edit.
	partitionCount int

	// These describe the open table. output is nil if there is none.
	output       vfs.File
	number       uint64
	writtenBytes int64
	verifier     table.Verifier
}

// NewImageWriter returns false if the Tree has tables or another ImageWriter.
func (tree *Tree) NewImageWriter() (*ImageWriter, bool) {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	if len(tree.current.files) > 0 || tree.hasImageWriter {
		return nil, false
	}
	tree.hasImageWriter = true
	return &ImageWriter{tree: tree, sequence: tree.current.sequence, files: map[uint64]*file{}}, true
}

// Append checks and stores the next part of the image. If that completes a partition, it returns the Edit that adds it.
func (w *ImageWriter) Append(data []byte) (_ *Edit, err error) {
	var yielder background.Yielder
	for ; len(data) > 0 && err == nil; yielder.Yield() {
		if w.header == nil {
			data, err = w.appendToHeader(data)
		} else {
			data, err = w.appendToTable(data)
		}
	}
	if err != nil || w.header == nil {
		return nil, err
	}
	return w.takeCompletePartitions(), nil
}

func (w *ImageWriter) appendToHeader(data []byte) (rest []byte, err error) {
	part, rest, isComplete := bytes.Cut(data, []byte{'\n'})
	if w.headerLine = append(w.headerLine, part...); len(w.headerLine) > maxImageHeaderBytes {
		return nil, fmt.Errorf("the header of the image has more than %d bytes", maxImageHeaderBytes)
	}
	if !isComplete {
		return nil, nil
	}
	w.header = new(imageHeader)
	if err = json.Unmarshal(w.headerLine, w.header); w.header.FormatVersion > imageFormatVersion {
		err = fmt.Errorf("the image has format version %d, but this binary supports at most %d", w.header.FormatVersion, imageFormatVersion)
	}
	return rest, err
}

func (w *ImageWriter) appendToTable(data []byte) (rest []byte, err error) {
	if len(w.files) == len(w.header.Tables) {
		return nil, errors.New("the image continues after its last table")
	}
	if w.output == nil {
		if w.output, w.number, err = w.tree.createTable(ImageWrites); err != nil {
			return nil, err
		}
	}
	info := w.header.Tables[len(w.files)]
	part := data[:min(int64(len(data)), info.FileBytes-w.writtenBytes, imageStepBytes)]
	if err = w.verifier.Append(part); err == nil {
		_, err = w.output.Write(part)
	}
	if w.writtenBytes += int64(len(part)); err == nil && w.writtenBytes == info.FileBytes {
		own := info
		own.Number, own.IsSeed = w.number, info.IsSeed || w.isSeed
		w.files[info.Number], err = w.tree.sealTable(w.output, own)
		w.output, w.writtenBytes, err = nil, 0, errors.Join(err, w.verifier.Finish())
	}
	if err != nil {
		return nil, fmt.Errorf("copy table %d of the source: %w", info.Number, err)
	}
	return data[len(part):], nil
}

func (w *ImageWriter) takeCompletePartitions() *Edit {
	manifest, previousCount := Manifest{Sequence: w.header.Sequence, Partitions: w.header.Partitions}, w.partitionCount
	for ; w.partitionCount < len(manifest.Partitions); w.partitionCount++ {
		next := manifest.Partitions[w.partitionCount]
		if slices.ContainsFunc(next.Runs, func(stored [2]uint64) bool { return w.files[stored[0]] == nil }) {
			manifest.Partitions = append(slices.Clone(manifest.Partitions[:w.partitionCount]), PartitionInfo{Start: next.Start})
			break
		}
	}
	if w.partitionCount == previousCount {
		return nil
	}
	return &Edit{tree: w.tree, applyTo: func(draft *layout) (err error) {
		if draft.sequence != w.sequence {
			return errors.New("a batch was committed during the copy of an image")
		}
		w.sequence = manifest.Sequence
		*draft, err = w.tree.decodeManifest(manifest, w.files)
		return err
	}}
}

// Close deletes the tables that no applied Edit needs.
func (w *ImageWriter) Close() {
	if w.output != nil {
		w.tree.abandonTable(w.output, w.number)
	}
	for _, f := range w.files {
		w.tree.releaseFiles([]*file{f})
	}
	w.tree.mutex.Lock()
	defer w.tree.mutex.Unlock()
	w.tree.hasImageWriter = false
}
