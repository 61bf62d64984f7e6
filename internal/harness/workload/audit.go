package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxShortAuditRowCount is read well within the lifetime of an ordinary snapshot.
const maxShortAuditRowCount = 2 * accountsAtUnitScale

// Audit scans all accounts of site at one snapshot, and records a violation
// unless all are present and their balances sum to zero. It returns an error
// only if the scan fails.
func (w *Workload) Audit(ctx context.Context, site Site) error {
	accounts := kv.PrefixRange(w.keys.tablePrefixes[accountTable])
	var sum int64
	var rowCount uint64
	addRow := func(row client.Row) { sum, rowCount = sum+w.parseBalance(row), rowCount+1 }
	// The limit lets the store allocate once, and still exposes a surplus row.
	request := ScanRequest{Site: site, Start: accounts.Start, End: accounts.End, Shard: AllShards, Limit: int(w.accounts.count()) + 1}
	var rows []client.Row
	var err error
	if w.accounts.count() > maxShortAuditRowCount {
		err = w.store.ScanPinned(ctx, request, addRow)
	} else {
		rows, err = w.store.Scan(ctx, request)
	}
	if err != nil {
		return fmt.Errorf("audit the %s: %w", site, err)
	}
	for _, row := range rows {
		addRow(row)
	}
	if sum != 0 || rowCount != w.accounts.count() {
		w.violations.add(failedAudit, "the %s has %d accounts that sum to %d, expected %d that sum to 0", site, rowCount, sum, w.accounts.count())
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

// WaitUntilVisible returns the time at which the standby's reply arrived that it
// shows the commit at timestamp, which wrote key. A read of key then confirms
// that reply, and takes one round trip.
func (w *Workload) WaitUntilVisible(ctx context.Context, key []byte, timestamp client.Timestamp) (replyTime time.Time, err error) {
	value, err := w.store.ProbeStandby(ctx, key, timestamp, func() { replyTime = time.Now() })
	if err == nil && value.Version < timestamp {
		w.invisibleCommitCount.Add(1)
		err = fmt.Errorf("%w: %s has version %d, expected at least %d", ErrNotVisible, key, value.Version, timestamp)
	}
	return replyTime, err
}

// ErrNotVisible reports a standby that passed a commit's timestamp without
// showing the commit. That is correct only if a forced failover lost the commit.
var ErrNotVisible = errors.New("commit is absent from the standby")

// SynchronizeStandby returns once standby scans include every commit that was
// acknowledged before the call.
func (w *Workload) SynchronizeStandby(ctx context.Context) error {
	timestamp, err := w.putMetadata(ctx, client.Row{Key: w.formatMetadataKey("barrier")})
	if err == nil {
		err = w.store.WaitForStandby(ctx, timestamp)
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
