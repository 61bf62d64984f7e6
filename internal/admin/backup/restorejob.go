package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// requestSeparator precedes RestoreOptions.To in the description of a restore.
const requestSeparator = ", requested as "

var errOtherRestore = errors.New("restore into a new deployment")

// restoredState is a State with the identity of the job that loads it.
type restoredState struct {
	*State
	// identity is equal for two states only if their files are, because the job's cursors count files, segments and records.
	identity  string
	requested changelog.Point
}

// findRestoredState returns the state at options.To. If unfinished, which may be nil, was started with the same point,
// that is its state, although the same time may select a later timestamp once the log has grown.
func findRestoredState(ctx context.Context, store objectstore.Store, options RestoreOptions, unfinished *job.Definition) (*restoredState, error) {
	point := options.To
	description, selected := cmp.Or(unfinished, new(job.Definition)).Description, point
	if strings.HasSuffix(description, requestSeparator+point.String()) {
		selected = changelog.Point{}
	}
	state, err := findState(ctx, store, selected, description)
	if err == nil && unfinished == nil {
		// A part must not read the shards of all others.
		state, err = state.selectIntactBase(ctx, options.Part != (Part{}))
	}
	if err != nil {
		return nil, err
	}
	restored := &restoredState{State: state, identity: state.describe(), requested: point}
	if !state.hasLog() {
		return restored, nil
	}
	// Two copies of one backup may have continued separately. Span.Last cannot tell them
	// apart, because it moves on to the next segment if the state is at a segment's end.
	_, sequence, err := state.log.Resolve(ctx, state.Span.First, state.Span.Last, changelog.Point{Timestamp: state.Position.Timestamp}.GetPredecessor())
	if err != nil {
		return nil, err
	}
	last, err := state.log.ReadHeader(ctx, sequence)
	files := fmt.Appendf(nil, "%s %d %d %d", state.Base.SHA256, sequence, last.End.Timestamp, last.End.Time.UnixNano())
	restored.identity += fmt.Sprintf(", files %.8x", sha256.Sum256(files))
	return restored, err
}

func (s *restoredState) startJob(ctx context.Context, target job.Target) (*job.Job, error) {
	// The early check avoids the verification of a large backup.
	if err := target.DB.View(ctx, func(txn *client.Txn) error {
		unfinished, err := job.Find(txn.GetMany, job.RestoreName)
		if err == nil && unfinished == nil {
			return cmp.Or(s.checkTarget(txn, nil), requireNoImmutablePrefix(txn))
		}
		return cmp.Or(err, s.checkTarget(txn, unfinished))
	}); err != nil {
		return nil, err
	}
	if err := s.Base.checkBeforeRestore(ctx); err != nil {
		return nil, err
	}
	return job.Start(ctx, target, s.getJobDefinition(), s.checkTarget)
}

func (s *restoredState) getJobDefinition() job.Definition {
	definition := job.Definition{Name: job.RestoreName, Description: s.identity}
	if !s.requested.IsZero() {
		definition.Description += requestSeparator + s.requested.String()
	}
	return definition
}

// requireNoLaterWrite guards a resumed restore, whose remaining rows and Adds would replace or change a client's.
func requireNoLaterWrite(ctx context.Context, restore *job.Job, options RestoreOptions) error {
	if options.OverwritesLaterWrites {
		return nil
	}
	reason, err := restore.FindLaterWrite(ctx)
	if err == nil && reason != "" {
		err = fmt.Errorf("the restore was not resumed, because %s: restore into a new deployment, or pass --overwrite to load the remaining rows over such writes", reason)
	}
	return err
}

// checkTarget is the job.Precondition of a restore.
func (s *restoredState) checkTarget(txn *client.Txn, unfinished *job.Definition) error {
	if unfinished == nil {
		for row, err := range txn.Scan(client.Range{Limit: 1}) {
			return cmp.Or(err, fmt.Errorf("the deployment is not empty (it has the key %.80q): restore into a new deployment", row.Key))
		}
		return cmp.Or(s.Base.requireRows(), requireOnlyDismissedEntries(txn))
	}
	if identity, _, _ := strings.Cut(unfinished.Description, requestSeparator); identity != s.identity {
		return fmt.Errorf("the deployment holds an unfinished restore of %s: %w", unfinished.Description, errOtherRestore)
	}
	return nil
}
