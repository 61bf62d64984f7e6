package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

// archiveMethod is the last diffMethod of an Import. It fetches the segments that the source's
// metadata lists and the target lacks. The next Import can reuse them if this one does not finish.
type archiveMethod struct {
	store SegmentStore
	// meta is the Import's.
	meta    []Meta
	archive archive
	// missing ascends. It is fetched from the end, because the source deletes its oldest segments meanwhile.
	missing []*diffpb.ArchiveSegment
}

func newArchiveMethod(store SegmentStore, meta []Meta) (method *archiveMethod, err error) {
	method = &archiveMethod{store: store, meta: meta}
	if method.archive, err = decodeArchive(meta); err == nil {
		method.missing, err = method.archive.listMissingSegments(store)
	}
	return method, err
}

func (method *archiveMethod) fillRequest(request *diffpb.Request) (bool, error) {
	if len(method.missing) == 0 {
		return false, nil
	}
	request.Step = &diffpb.Request_ArchiveSegment{ArchiveSegment: method.missing[len(method.missing)-1]}
	return true, nil
}

func (method *archiveMethod) accept(response *diffpb.Response, _ func(Change) error) (err error) {
	requested, data := method.missing[len(method.missing)-1], response.ArchiveSegment
	if len(data) == 0 {
		// The source no longer needs this segment, and therefore no earlier one.
		method.archive, method.missing = newArchive(method.archive.dropUpTo(kv.Timestamp(requested.UpTo))), nil
		method.meta[slices.IndexFunc(method.meta, isArchiveEntry)], err = method.archive.encode()
		return err
	}
	if checksum := xxhash.Sum64(data); checksum != requested.Checksum {
		return fmt.Errorf("archive segment %s has checksum %016x", getSegmentName(requested), checksum)
	}
	method.missing = method.missing[:len(method.missing)-1]
	return method.store.WriteSegment(getSegmentName(requested), data)
}

func (export *Export) serveArchiveSegment(requested *diffpb.ArchiveSegment, response *responseBuilder) (err error) {
	store := export.snapshot.segments
	if store == nil {
		return errors.New("the snapshot has no archive")
	}
	if response.ArchiveSegment, err = store.ReadSegment(getSegmentName(requested)); errors.Is(err, ErrNoSegment) {
		return nil
	}
	return err
}
