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

func (method *archiveMethod) accept(response *diffpb.Response, _ func(Change) error) error {
	requested, data := method.missing[len(method.missing)-1], response.ArchiveSegment
	// Without data, the source no longer needs the segment, or an operator has deleted it. It may still have earlier ones.
	if len(data) > 0 {
		if checksum := xxhash.Sum64(data); checksum != requested.Checksum {
			return fmt.Errorf("archive segment %s has checksum %016x", getSegmentName(requested), checksum)
		}
		if err := method.store.WriteSegment(getSegmentName(requested), data); err != nil {
			return err
		}
	}
	if method.missing = method.missing[:len(method.missing)-1]; len(method.missing) > 0 {
		return nil
	}
	return method.dropMissingPrefix()
}

// dropMissingPrefix starts the archive at the first segment that the target has. Later gaps stay listed, so that a reader finds them.
func (method *archiveMethod) dropMissingPrefix() error {
	missing, err := method.archive.listMissingSegments(method.store)
	count := 0
	for count < len(missing) && missing[count] == method.archive.Segments[count] {
		count++
	}
	if count == 0 || err != nil {
		return err
	}
	method.archive = newArchive(method.archive.dropUpTo(kv.Timestamp(missing[count-1].UpTo)))
	method.meta[slices.IndexFunc(method.meta, isArchiveEntry)], err = method.archive.encode()
	return err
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
