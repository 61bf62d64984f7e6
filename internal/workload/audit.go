package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// Audit scans all accounts of site at one snapshot, and records a violation
// unless all are present and their balances sum to zero. It returns an error
// only if the scan fails.
func (w *Workload) Audit(ctx context.Context, site Site) error {
	accounts := kv.PrefixRange(w.keys.tablePrefixes[accountTable])
	// The limit lets the store allocate once, and still exposes a surplus row.
	rows, err := w.store.Scan(ctx, ScanRequest{
		Site: site, Start: accounts.Start, End: accounts.End, Shard: AllShards, Limit: int(w.accounts.count()) + 1,
	})
	if err != nil {
		return fmt.Errorf("audit the %s: %w", site, err)
	}
	var sum int64
	for _, row := range rows {
		sum += w.parseBalance(row)
	}
	if sum != 0 || uint64(len(rows)) != w.accounts.count() {
		w.violations.add(failedAudit, "the %s has %d accounts that sum to %d, expected %d that sum to 0", site, len(rows), sum, w.accounts.count())
	}
	return nil
}

func (w *Workload) parseBalance(row client.Row) int64 {
	balance, ok := kv.ParseInteger(row.Value)
	if !ok {
		w.violations.add(phantomValue, "%s holds %.32q, expected an integer", row.Key, row.Value)
	}
	return balance
}

// WaitUntilVisible returns once a standby read of key shows the commit at
// timestamp, which wrote key, or a later one.
func (w *Workload) WaitUntilVisible(ctx context.Context, key []byte, timestamp client.Timestamp) error {
	if err := w.store.WaitForStandby(ctx, timestamp); err != nil {
		return err
	}
	value, err := w.store.Get(ctx, Standby, key)
	if err != nil {
		return err
	}
	if value.Version < timestamp {
		w.invisibleCommitCount.Add(1)
		return fmt.Errorf("%w: %s has version %d, expected at least %d", ErrNotVisible, key, value.Version, timestamp)
	}
	return nil
}

// ErrNotVisible reports a standby that passed a commit's timestamp without
// showing the commit. That is correct only if a forced failover lost the commit.
var ErrNotVisible = errors.New("commit is absent from the standby")

// SynchronizeStandby returns once standby reads include every commit that was
// acknowledged before the call.
func (w *Workload) SynchronizeStandby(ctx context.Context) error {
	key := w.formatMetadataKey("barrier")
	timestamp, err := w.store.PutRows(ctx, []client.Row{{Key: key}})
	if err == nil {
		err = w.WaitUntilVisible(ctx, key, timestamp)
	}
	if err != nil {
		return fmt.Errorf("wait for the standby to catch up: %w", err)
	}
	return nil
}

// formatMetadataKey returns a key that belongs to the run but is outside the verified range.
func (w *Workload) formatMetadataKey(name string) []byte {
	return fmt.Appendf(nil, "%s.metadata/%s", bytes.TrimSuffix(w.keys.namespacePrefix, []byte("/")), name)
}
