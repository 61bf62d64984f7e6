package job

import (
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ReadKeys reads keys at one timestamp.
type ReadKeys func(keys [][]byte) ([]client.Value, error)

func getCursorRange(headerKey []byte) client.Range {
	return client.PrefixRange(slices.Concat(headerKey, []byte("/")))
}

// Find returns the unfinished job with the given name, or nil.
func Find(read ReadKeys, name string) (*Definition, error) {
	_, definition, err := findHeader(read, name)
	return definition, err
}

func findHeader(read ReadKeys, name string) (header jobRow, definition *Definition, err error) {
	keys := [][]byte{[]byte(kv.JobKeyPrefix + name), []byte(kv.FirstReleaseJobKeyPrefix + name)}
	values, err := read(keys)
	for index, value := range values {
		if value.Found {
			return jobRow{keys[index], value.Version}, &Definition{name, string(value.Data)}, err
		}
	}
	return jobRow{}, nil, err
}

// firstReleaseRowPattern matches the keys of the jobs that start at deployment version 1.
var firstReleaseRowPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(kv.FirstReleaseJobKeyPrefix) + `(` + RestoreName + `|[a-z]+-[0-9a-f]{16})(/|$)`)

// OmitRows returns rows without those of jobs, which a scan returns if they have started at deployment version 1.
func OmitRows(rows iter.Seq2[client.Row, error]) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for row, err := range rows {
			isJobRow := kv.IsJobKeyOfAnyRelease(row.Key) && firstReleaseRowPattern.Match(row.Key)
			if !isJobRow && !yield(row, err) {
				return
			}
		}
	}
}

// List returns the unfinished jobs, which may be running.
func List(ctx context.Context, db *client.Client) ([]Definition, error) {
	definitions := []Definition{}
	for _, prefix := range []string{kv.JobKeyPrefix, kv.FirstReleaseJobKeyPrefix} {
		for row, err := range db.Scan(ctx, client.PrefixRange([]byte(prefix))) {
			if err != nil {
				return nil, err
			}
			if name := string(row.Key[len(prefix):]); !strings.Contains(name, "/") {
				definitions = append(definitions, Definition{name, string(row.Value)})
			}
		}
	}
	return definitions, nil
}

// Discard removes the progress of a job, and leaves what the job has written. A run in progress fails.
func Discard(ctx context.Context, db *client.Client, name string) error {
	return db.Update(ctx, func(txn *client.Txn) error {
		header, definition, err := findHeader(txn.GetMany, name)
		if err != nil {
			return err
		}
		if definition == nil {
			return fmt.Errorf("there is no unfinished job %q", name)
		}
		txn.Delete(header.key)
		return deleteCursors(txn, header.key)
	})
}

func deleteCursors(txn *client.Txn, headerKey []byte) error {
	for row, err := range txn.Scan(getCursorRange(headerKey)) {
		if err != nil {
			return err
		}
		txn.Delete(row.Key)
	}
	return nil
}
