package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

const (
	diffFormatVersion = 1
	// maxResponseBytes bounds a response, except for its last row or metadata entry.
	maxResponseBytes = 4 << 20
	// responseBytesPerKey is the charge for each key that is examined. It bounds the
	// work of a request whose rows are small or filtered out.
	responseBytesPerKey = 16
)

// Export is the source of a row diff. It answers the requests of one Import.
// It is not safe for concurrent use, and lasts as long as the snapshot that made it. It must be closed.
type Export struct {
	openSnapshot func() *Snapshot
	// snapshot is open during a request.
	snapshot *Snapshot
	// getMeta, if not nil, replaces the metadata of the snapshot.
	getMeta func() []Meta
	// changed continues where the last request ended.
	changed *changedKeys
	// imageView is the view whose image was offered, or nil.
	imageView   *sharedView
	imageReader ImageReader
	// imagePart is the last response with a part of the image.
	imagePart []byte
}

// NewExport returns a source for the state of snapshot.
func (snapshot *Snapshot) NewExport() *Export { return &Export{openSnapshot: snapshot.clone} }

// ReplaceMeta makes the Export serve the result of encode, which must ascend by Key, as its metadata. Serve calls encode at most once.
func (export *Export) ReplaceMeta(encode func() []Meta) { export.getMeta = sync.OnceValue(encode) }

// Serve answers a request from Import.NextRequest. It blocks. A repeated request
// gets the same response. The next call may overwrite the result.
func (export *Export) Serve(encodedRequest []byte) ([]byte, error) {
	var request diffpb.Request
	if err := request.UnmarshalVTUnsafe(encodedRequest); err != nil {
		return nil, fmt.Errorf("decode row diff request: %w", err)
	}
	if err := checkDiffFormat(request.FormatVersion); err != nil {
		return nil, err
	}
	if request.GetImage() == nil {
		export.imagePart = nil
	}
	previous := export.snapshot
	export.snapshot = export.openSnapshot()
	defer export.snapshot.Close()
	if previous != nil && previous.view != export.snapshot.view {
		// The cursor would retain the commits that a checkpoint has moved to the base.
		export.changed = nil
	}
	response := &responseBuilder{remainingBytes: int(min(max(request.ByteLimit, 1), maxResponseBytes))}
	response.FormatVersion, response.Timestamp = diffFormatVersion, uint64(export.snapshot.Timestamp())
	var err error
	switch step := request.Step.(type) {
	case *diffpb.Request_Meta:
		if err = export.serveMeta(step.Meta, response); step.Meta.AcceptsImage {
			export.offerImage(response)
		}
	case *diffpb.Request_Image:
		if err = export.serveImage(step.Image, response); err == nil {
			return export.imagePart, nil
		}
	case *diffpb.Request_ArchiveSegment:
		err = export.serveArchiveSegment(step.ArchiveSegment, response)
	case *diffpb.Request_Ranges:
		err = export.serveRanges(step.Ranges, response)
	case *diffpb.Request_ChangedRows:
		if err = export.serveChangedRows(step.ChangedRows, response); err != nil {
			export.changed = nil
		}
		if errors.Is(err, ErrNoKeyHistory) {
			response.Rows, response.NoKeyHistory, err = nil, true, nil
		}
	default:
		err = errors.New("the request has no step")
	}
	if err != nil {
		return nil, fmt.Errorf("serve row diff at %v: %w", export.snapshot.Timestamp(), err)
	}
	return response.MarshalVT()
}

// EstimateBaseBytes returns the stored size of the base that the last successful Serve has read.
func (export *Export) EstimateBaseBytes() int64 { return export.snapshot.view.estimatedBytes }

func checkDiffFormat(version uint32) error {
	if version != diffFormatVersion {
		return fmt.Errorf("row diff message has format version %d, but this binary supports only %d", version, diffFormatVersion)
	}
	return nil
}

type responseBuilder struct {
	diffpb.Response
	remainingBytes int
	copier         rowCopier
}

// admit charges for key. If the response is full, it ends it before key and
// returns false. The first key is always admitted.
func (response *responseBuilder) admit(key []byte) bool {
	if response.remainingBytes <= 0 {
		response.ResumeKey = append([]byte{}, key...)
		return false
	}
	response.remainingBytes -= responseBytesPerKey + len(key)
	return true
}

// addRow retains the slices of row.
func (response *responseBuilder) addRow(row kv.Row) {
	response.Rows = append(response.Rows, &diffpb.Row{Key: row.Key, Value: row.Value, Version: uint64(row.Version)})
	response.remainingBytes -= len(row.Value)
}

func (export *Export) readMeta() ([]Meta, error) {
	if export.getMeta != nil {
		return export.getMeta(), nil
	}
	return export.snapshot.ReadMeta()
}

func (export *Export) serveMeta(request *diffpb.MetaRequest, response *responseBuilder) error {
	meta, err := export.readMeta()
	if err != nil {
		return err
	}
	for _, entry := range meta {
		if entry.Key < string(request.StartKey) {
			continue
		}
		sent := &diffpb.MetaEntry{Key: []byte(entry.Key)}
		if !response.admit(sent.Key) {
			break
		}
		if !slices.Contains(request.KnownDigests, digestMeta(entry)) {
			sent.Value = entry.Value
			response.remainingBytes -= len(entry.Value)
		}
		response.Meta = append(response.Meta, sent)
	}
	return nil
}

func (export *Export) serveRanges(request *diffpb.RangesRequest, response *responseBuilder) error {
	for index, expected := range request.Ranges {
		r := kv.Range{Start: expected.Start, End: expected.End}
		// One row more than the target has proves a difference, however large r is.
		digest, rowCount, err := export.snapshot.digestRange(r, expected.RowCount+1)
		if err != nil {
			return err
		}
		if digest == expected.Digest && rowCount == expected.RowCount {
			continue
		}
		response.DifferentRanges = append(response.DifferentRanges, uint32(index))
		if !request.IncludeRows {
			continue
		}
		err = export.snapshot.visitRows(r, func(row kv.Row) bool {
			if response.admit(row.Key) {
				response.addRow(response.copier.copyRow(row))
			}
			return response.ResumeKey == nil
		})
		if err != nil || response.ResumeKey != nil {
			return err
		}
	}
	return nil
}

func (export *Export) serveChangedRows(request *diffpb.ChangedRowsRequest, response *responseBuilder) (err error) {
	since, r := kv.Timestamp(request.Since), kv.Range{Start: request.Start, End: request.End}
	if export.changed == nil || export.changed.since != since || bytes.Compare(r.Start, export.changed.position) < 0 {
		if export.changed, err = export.snapshot.openChangedKeys(since); err != nil {
			return err
		}
		export.changed.prefetch = export.snapshot.view.PrefetchRecent
	}
	reader := export.snapshot.newRowReader(r)
	for extraKeys := request.ExtraKeys; ; {
		key, ok, err := export.changed.seek(r.Start)
		if err != nil {
			return err
		}
		isExtra := len(extraKeys) > 0 && (!ok || bytes.Compare(extraKeys[0], key) <= 0)
		isListed := ok && (!isExtra || bytes.Equal(extraKeys[0], key))
		if isExtra {
			key, ok, extraKeys = extraKeys[0], true, extraKeys[1:]
		}
		if !ok || !r.Contains(key) || !response.admit(key) {
			return nil
		}
		row, exists, err := reader.read(key)
		if err != nil {
			return err
		}
		// The oldest list also has keys from before since, which the target has.
		if isExtra || !exists || row.Version > since {
			response.addRow(kv.Row{Key: bytes.Clone(key), Value: row.Value, Version: row.Version})
		}
		if !exists && isListed && export.changed.getMaxVersion().IsExact {
			response.Rows[len(response.Rows)-1].DeletionVersion = uint64(export.changed.getMaxVersion().Version)
		}
		r.Start = kv.GetSuccessor(key)
	}
}
