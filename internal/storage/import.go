package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

// Errors after which an Import must be aborted and can be started again.
var (
	// ErrBaseChanged reports that a checkpoint changed the target's rows.
	ErrBaseChanged = errors.New("storage: the base changed during the import")
	// ErrSourceChanged reports responses from snapshots with different timestamps.
	ErrSourceChanged = errors.New("storage: the source snapshot changed during the import")
)

// diffMethod finds and stages the rows that differ, one request at a time.
type diffMethod interface {
	// fillRequest sets the step of request. It returns false if none is needed.
	fillRequest(request *diffpb.Request) (bool, error)
	// accept stages the response to the last request.
	accept(response *diffpb.Response, stage func(Change) error) error
}

// ImportProgress describes a running Import.
type ImportProgress struct {
	// UsesDigests is false while the diff uses changed-key lists.
	UsesDigests bool
	// RowCount and RowBytes count the staged rows and deletions.
	RowCount, RowBytes uint64
}

// Import is the target of a row diff. It stages the rows that differ from an
// Export beside the base, in bounded memory, and installs them atomically. An empty
// base also keeps most of them for the next Import, should this one not finish.
//
// Its methods block and are not safe for concurrent use. The Store stays usable
// meanwhile, but no checkpoint may raise its timestamp, or run at all on an empty
// base. After any error the Import must be aborted.
type Import struct {
	// ResponseBytes is the size of the responses to ask for. It may be lowered.
	ResponseBytes uint32
	// MinPieceBytes is the least that is committed to an empty base at a time. It may be lowered.
	MinPieceBytes uint64
	// MinImageBytes is the smallest image that a full copy fetches. It may be lowered.
	MinImageBytes int64

	base  Base
	own   *Snapshot
	since kv.Timestamp
	// reportReplaced is set by NewComparison.
	reportReplaced func(key []byte, isAdded bool)

	// timestamp is the source's, once hasTimestamp is set.
	timestamp    kv.Timestamp
	hasTimestamp bool

	ownMeta, meta []Meta
	metaStart     []byte
	// method is nil until the metadata is complete.
	method diffMethod
	// image is set if method is or was an imageMethod.
	image *imageMethod
	batch Batch
	// request is the unanswered request, or nil.
	request    []byte
	isComplete bool
	progress   ImportProgress
	// committedBytes is the part of progress.RowBytes that is in a partial copy.
	committedBytes uint64
	// installed is the base after Install.
	installed        View
	installedArchive archive
}

// NewImport starts a row diff into the base. The base and the source must have
// the same commits up to since; the base may hold others above it, which the diff
// undoes. With since zero, or when either side lacks the changed-key lists, it
// compares range digests, which for an empty base is a full copy.
func (s *Store) NewImport(since kv.Timestamp) *Import {
	s.mayHaveUnlistedSegments = true
	return &Import{
		ResponseBytes: maxResponseBytes, MinPieceBytes: minPieceBytes, MinImageBytes: minImageBytes,
		base: s.base, own: s.Freeze(), since: min(since, s.view.timestamp),
	}
}

// NewComparison starts an Import by range digests that stages nothing, and must be aborted. Accept passes
// the keys of the rows that it would overwrite, delete or add to reportReplaced, which must not retain them.
// isAdded means that only the source has the key. Those keys ascend.
func (s *Store) NewComparison(reportReplaced func(key []byte, isAdded bool)) *Import {
	comparison := s.NewImport(0)
	comparison.reportReplaced = reportReplaced
	return comparison
}

// LimitCommonTimestamp lowers the since of NewImport to limit. It must precede the first call of Accept.
func (i *Import) LimitCommonTimestamp(limit kv.Timestamp) { i.since = min(i.since, limit) }

// IsComplete reports whether everything is staged, so that Install may be called.
func (i *Import) IsComplete() bool { return i.isComplete }

// Timestamp returns the source's timestamp, once a response has been accepted.
func (i *Import) Timestamp() kv.Timestamp { return i.timestamp }

// Meta returns the source's metadata, ascending by Key, once the import is complete.
func (i *Import) Meta() []Meta { return i.meta }

// EstimateBaseBytes returns the stored size of the rows that the target had before the Import.
func (i *Import) EstimateBaseBytes() int64 { return i.own.view.estimatedBytes }

// GetProgress returns what has been staged so far.
func (i *Import) GetProgress() ImportProgress { return i.progress }

// NextRequest returns the request for Export.Serve. It is the same until Accept.
func (i *Import) NextRequest() (request []byte, err error) {
	if i.isComplete {
		return nil, errors.New("the import is complete")
	}
	if i.request == nil {
		if i.ownMeta, err = i.own.ReadMeta(); err == nil {
			err = i.prepareRequest()
		}
	}
	return i.request, err
}

// prepareRequest sets either request or isComplete.
func (i *Import) prepareRequest() error {
	request := &diffpb.Request{FormatVersion: diffFormatVersion, ByteLimit: i.ResponseBytes}
	if i.method == nil {
		step := &diffpb.MetaRequest{StartKey: i.metaStart, AcceptsImage: i.acceptsImage()}
		for _, entry := range i.ownMeta {
			step.KnownDigests = append(step.KnownDigests, digestMeta(entry))
		}
		request.Step = &diffpb.Request_Meta{Meta: step}
	}
	for request.Step == nil {
		isNeeded, err := i.method.fillRequest(request)
		_, isLastMethod := i.method.(*archiveMethod)
		switch {
		case errors.Is(err, ErrNoKeyHistory):
			err = i.startMethod(true)
		case err != nil || isNeeded:
		case isLastMethod || i.reportReplaced != nil:
			i.request, i.isComplete = nil, true
			return nil
		default:
			i.method, err = newArchiveMethod(i.base, i.meta)
		}
		if err != nil {
			return err
		}
	}
	var err error
	i.request, err = request.MarshalVT()
	return err
}

// startMethod discards the staged rows and starts over.
func (i *Import) startMethod(usesDigests bool) (err error) {
	if i.batch != nil {
		i.batch.Abort()
	}
	if err := i.adoptPartialCopy(); err != nil {
		return err
	}
	i.committedBytes = 0
	i.progress, i.method = ImportProgress{UsesDigests: usesDigests}, &changedRowsMethod{own: i.own, since: i.since}
	if usesDigests {
		i.method = &digestMethod{own: i.own, reportReplaced: i.reportReplaced}
	}
	// Digests miss a key that changed and changed back, which a third replica may
	// need, so they cannot continue the key history.
	i.batch, err = i.newBatch(!usesDigests)
	return err
}

// Accept stages the response to the last request. Each request must have exactly
// one response accepted. It does not retain encodedResponse.
func (i *Import) Accept(encodedResponse []byte) error {
	if i.request == nil {
		return errors.New("row diff response without a request")
	}
	var response diffpb.Response
	if err := response.UnmarshalVTUnsafe(encodedResponse); err != nil {
		return fmt.Errorf("decode row diff response: %w", err)
	}
	err := i.checkSource(&response)
	switch {
	case err != nil:
	case i.method == nil:
		err = i.acceptMeta(&response)
	case response.NoKeyHistory:
		err = i.startMethod(true)
	default:
		if err = i.method.accept(&response, i.stage); err == nil {
			err = i.maybeCommitPiece()
		}
	}
	if err != nil {
		return fmt.Errorf("accept row diff response: %w", err)
	}
	return i.prepareRequest()
}

func (i *Import) checkSource(response *diffpb.Response) error {
	if err := checkDiffFormat(response.FormatVersion); err != nil {
		return err
	}
	timestamp := kv.Timestamp(response.Timestamp)
	if i.hasTimestamp && timestamp != i.timestamp {
		return fmt.Errorf("%w: from %v to %v", ErrSourceChanged, i.timestamp, timestamp)
	}
	// A source that is behind since has the common history only up to its own timestamp.
	i.timestamp, i.hasTimestamp, i.since = timestamp, true, min(i.since, timestamp)
	return nil
}

func (i *Import) acceptMeta(response *diffpb.Response) error {
	for _, received := range response.Meta {
		entry := Meta{Key: string(received.Key), Value: bytes.Clone(received.Value)}
		if entry.Value == nil {
			index := slices.IndexFunc(i.ownMeta, func(own Meta) bool { return own.Key == entry.Key })
			if index < 0 {
				return fmt.Errorf("metadata entry %q has no value", entry.Key)
			}
			entry = i.ownMeta[index]
		}
		i.meta = append(i.meta, entry)
	}
	if i.metaStart = bytes.Clone(response.ResumeKey); i.metaStart != nil {
		return nil
	}
	i.ownMeta = nil
	err := i.startMethod(i.since == 0)
	if err == nil {
		i.maybeUseImage(response)
	}
	return err
}

func (i *Import) stage(change Change) error {
	i.progress.RowCount++
	i.progress.RowBytes += uint64(len(change.Key) + len(change.Value))
	return i.batch.Append(change)
}

// Retain keeps the rows of a complete Import across restarts, with description, until Install or Abort.
func (i *Import) Retain(description []byte) error {
	if !i.isComplete {
		return errors.New("the import is not complete")
	}
	return i.batch.Retain(i.timestamp, description)
}

// ResumeImport returns the Import that was retained before the Store was opened and its description,
// or nil. It must precede the first checkpoint. The Import is complete, and has no Meta.
func (s *Store) ResumeImport() (resumed *Import, description []byte) {
	retained := s.base.TakeRetainedBatch()
	if retained == nil {
		return nil, nil
	}
	resumed = s.NewImport(0)
	resumed.batch, resumed.timestamp, resumed.hasTimestamp, resumed.isComplete = retained.Batch, retained.Timestamp, true, true
	return resumed, retained.Description
}

// Install makes the staged rows, the source's timestamp and meta, which replaces
// all metadata, durable in one step. No checkpoint may be running. On success the
// caller must call FinishImport or close the Store.
func (i *Import) Install(meta []Meta) error {
	if !i.isComplete {
		return errors.New("the import is not complete")
	}
	updates, err := i.readUnchangedMeta()
	for index := range updates {
		updates[index].Value = nil
	}
	if err == nil {
		i.installedArchive, err = decodeArchive(meta)
	}
	if err == nil {
		err = i.batch.Commit(i.timestamp, append(updates, meta...))
	}
	if err == nil {
		err = i.installedArchive.deleteUnlistedSegments(i.base)
	}
	if err == nil {
		i.installed, err = i.base.NewView()
	}
	if err != nil {
		return fmt.Errorf("install row diff at %v: %w", i.timestamp, err)
	}
	i.own.Close()
	return nil
}

// readUnchangedMeta returns the metadata of the base, after checking that its rows
// are still those that the diff was computed against.
func (i *Import) readUnchangedMeta() ([]Meta, error) {
	current, err := i.base.NewView()
	if err != nil {
		return nil, err
	}
	defer current.Close()
	if current.Timestamp() != i.own.Timestamp() {
		return nil, fmt.Errorf("%w: from %v to %v", ErrBaseChanged, i.own.Timestamp(), current.Timestamp())
	}
	return current.ReadMeta()
}

// Abort discards the staged rows that are in no partial copy. It does nothing after a successful Install.
func (i *Import) Abort() {
	i.image.closeWriter()
	if i.batch != nil {
		i.batch.Abort()
	}
	i.own.Close()
}

// FinishImport switches the Store to the installed base and empties its delta.
// Jobs and snapshots that were created earlier still see the earlier state.
func (s *Store) FinishImport(installed *Import) {
	s.view.release()
	s.detachPins(0)
	*s = *newStore(s.base, installed.installed, s.options, s.pins, installed.installedArchive)
}

// newChange converts a received row.
func newChange(row *diffpb.Row) Change {
	if row.Version == 0 {
		return Change{Kind: kv.Delete, Key: row.Key, Version: kv.Timestamp(row.DeletionVersion)}
	}
	return Change{Kind: kv.Put, Key: row.Key, Value: row.Value, Version: kv.Timestamp(row.Version)}
}
