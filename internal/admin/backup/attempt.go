package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// A single backup is written in attempts, each of which copies one pinned snapshot. The attempt's record in the
// location lets other processes join or resume it. The next attempt begins only once that snapshot has expired.
//
// Invariant: within an attempt, the name of a file with rows determines its contents. So any number of
// processes may write it, and a late write for an earlier attempt cannot reach the manifest.

// ResumeTimeout is how long the snapshot of an attempt stays pinned without a running process.
const ResumeTimeout = 15 * time.Minute

const attemptRecordName = "attempt.json"

// attemptFilePattern matches the names of all files of an attempt, and of their temporary files. The first attempt has no number.
var attemptFilePattern = regexp.MustCompile(`^(?:retry-(\d+)-)?(?:attempt\.json|part-\d+-of-\d+|shard-\d+-(?:\d+|image)|reconciliation-\d+|manifest\.json\.tmp-)`)

// attempt is the contents of the record.
type attempt struct {
	FormatVersion int    `json:"format_version"`
	DeploymentID  string `json:"deployment_id"`
	// Pin is the result of client.Snapshot.GetToken.
	Pin          []byte    `json:"pin"`
	SnapshotTime time.Time `json:"snapshot_time"`
	HasImages    bool      `json:"tables,omitempty"`
	// MissingBatchCount is the result of CreateOptions.CountMissingBatches.
	MissingBatchCount uint64 `json:"missing_batch_count,omitempty"`

	// number counts the earlier attempts.
	number int
	// missingParts has the numbers of the parts that had not finished when this process's part did.
	missingParts []int
}

func (a *attempt) getNamePrefix() string {
	if a.number == 0 {
		return ""
	}
	return fmt.Sprintf("retry-%d-", a.number)
}

// parseAttemptNumber returns false unless name is that of a file of an attempt.
func parseAttemptNumber(name string) (number int, ok bool) {
	match := attemptFilePattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	number, _ = strconv.Atoi(match[1]) // An absent number is zero.
	return number, true
}

// listSizes returns the size of each object of store.
func listSizes(ctx context.Context, store objectstore.Store) (map[string]int64, error) {
	sizes := make(map[string]int64)
	for entry, err := range store.List(ctx, "") {
		if err != nil {
			return nil, err
		}
		sizes[entry.Name] = entry.Size
	}
	return sizes, nil
}

// findLastAttempt returns nil if store is empty, and an error unless it holds only an unfinished backup of deploymentID.
func findLastAttempt(ctx context.Context, store objectstore.Store, deploymentID string) (*attempt, error) {
	last, dataName := &attempt{number: -1}, ""
	for entry, err := range store.List(ctx, "") {
		number, isOwn := parseAttemptNumber(entry.Name)
		switch {
		case err != nil:
			return nil, err
		case entry.Name == lostAndFoundName || isOwn && strings.Contains(entry.Name, attemptRecordName+"."):
		case !isOwn:
			return nil, newNotEmptyError(store, entry.Name)
		case strings.HasSuffix(entry.Name, attemptRecordName):
			last.number = max(last.number, number)
		default:
			dataName = entry.Name
		}
	}
	if last.number < 0 && dataName == "" {
		return nil, nil
	}
	// A record precedes its files, although a listing may have missed it.
	last.number = max(last.number, 0)
	name := last.getNamePrefix() + attemptRecordName
	data, err := io.ReadAll(objectstore.NewReader(ctx, store, name))
	if errors.Is(err, fs.ErrNotExist) && dataName != "" {
		return nil, newNotEmptyError(store, dataName)
	} else if err != nil {
		return nil, err
	}
	switch err := json.Unmarshal(data, last); {
	case last.FormatVersion > formatVersion:
		return nil, fmt.Errorf("%s has format version %d, but this binary reads only up to version %d", store.Join(name), last.FormatVersion, formatVersion)
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: %w", store.Join(name), err)
	case last.DeploymentID != deploymentID:
		return nil, fmt.Errorf("the backup directory %s is not empty: it holds an unfinished backup of deployment %s", store, last.DeploymentID)
	}
	return last, nil
}

// openAttempt joins the last attempt in store if its snapshot is still pinned, and otherwise starts the next. The caller must close or detach the snapshot.
func openAttempt(ctx context.Context, db *client.Client, store objectstore.Store, options CreateOptions) (*attempt, *client.Snapshot, error) {
	options.Label, options.TTL = "backup", ResumeTimeout
	for {
		last, err := findLastAttempt(ctx, store, db.DeploymentID())
		if err != nil {
			return nil, nil, err
		}
		next := &attempt{FormatVersion: formatVersion, DeploymentID: db.DeploymentID(), HasImages: options.ReadImage != nil}
		if last != nil {
			source, err := db.AttachSnapshot(ctx, last.Pin, ResumeTimeout)
			if err == nil && last.HasImages != next.HasImages {
				source.Detach()
				return nil, nil, fmt.Errorf("%s holds an unfinished backup with --tables=%t: pass that too, or use another location", store, last.HasImages)
			}
			if !errors.Is(err, client.ErrSnapshotExpired) {
				return last, source, err
			}
			// The attempt may have released its snapshot because it is complete.
			if _, err := store.Read(ctx, manifestName, 0, 1); !errors.Is(err, fs.ErrNotExist) {
				return nil, nil, cmp.Or(err, newNotEmptyError(store, manifestName))
			}
			next.number = last.number + 1
		}
		source, err := next.start(ctx, db, store, options)
		// Otherwise another process has started that attempt first.
		if !errors.Is(err, fs.ErrExist) {
			return next, source, err
		}
	}
}

func (a *attempt) start(ctx context.Context, db *client.Client, store objectstore.Store, options CreateOptions) (_ *client.Snapshot, err error) {
	if options.CountMissingBatches != nil {
		if a.MissingBatchCount, err = options.CountMissingBatches(ctx); err != nil {
			return nil, err
		}
	}
	startTime := time.Now()
	source, err := db.OpenSnapshot(ctx, options.SnapshotOptions)
	if err != nil {
		return nil, fmt.Errorf("pin a snapshot: %w", err)
	}
	a.Pin, a.SnapshotTime = source.GetToken(), startTime.Add(-source.ReadPoint().Age).UTC().Truncate(time.Millisecond)
	data, err := json.Marshal(a)
	if err = cmp.Or(err, checkNoRestore(ctx, source)); err == nil {
		err = store.Create(ctx, a.getNamePrefix()+attemptRecordName, data)
	}
	if err != nil {
		_ = source.Close() // The pin also expires.
		return nil, err
	}
	return source, nil
}

// deleteFiles deletes the files of attempts that isObsolete selects.
func deleteFiles(ctx context.Context, store objectstore.Store, isObsolete func(name string, attemptNumber int) bool) error {
	sizes, err := listSizes(ctx, store)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		number, isOwn := parseAttemptNumber(name)
		return !isOwn || !isObsolete(name, number)
	})
	return runConcurrently(ctx, len(names), concurrentFileCount, func(ctx context.Context, index int) error { return store.Delete(ctx, names[index]) })
}

// finishPart records that part has stored its files, and sets missingParts.
func (a *attempt) finishPart(ctx context.Context, store objectstore.Store, part Part) error {
	formatName := func(number int) string { return fmt.Sprintf("%spart-%d-of-%d", a.getNamePrefix(), number, part.Count) }
	if err := store.Create(ctx, formatName(part.Number), []byte("stored\n")); err != nil {
		return err
	}
	sizes, err := listSizes(ctx, store)
	for number := 1; number <= part.Count; number++ {
		if _, isStored := sizes[formatName(number)]; !isStored {
			a.missingParts = append(a.missingParts, number)
		}
	}
	return err
}
