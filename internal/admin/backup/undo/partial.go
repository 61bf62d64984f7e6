package undo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// PartialTransaction has written keys both under the prefix and outside it.
type PartialTransaction struct {
	Timestamp client.Timestamp
	// ID is empty if the change feed no longer has the commit. The log has no IDs, so the
	// keys may then be those of two transactions with one timestamp.
	ID string
	// InsideKey and OutsideKey are one key of each kind.
	InsideKey, OutsideKey []byte
}

func (t *PartialTransaction) addKey(key, prefix []byte) {
	example := &t.OutsideKey
	if bytes.HasPrefix(key, prefix) {
		example = &t.InsideKey
	}
	if *example == nil {
		*example = bytes.Clone(key)
	}
}

func (t *PartialTransaction) hasBothKinds() bool { return t.InsideKey != nil && t.OutsideKey != nil }

// checkWholeTransactions reports the window's partial transactions, and returns an error if they forbid the undo.
func (w *window) checkWholeTransactions(ctx context.Context, db *client.Client, options Options) error {
	if len(options.Prefix) == 0 {
		return nil
	}
	count := 0
	err := w.visitPartialTransactions(ctx, db, options.Prefix, func(transaction PartialTransaction) error {
		if count++; options.ReportPartial == nil {
			return nil
		}
		return options.ReportPartial(transaction)
	})
	if err != nil || count == 0 || options.AllowsPartialTransactions || options.DryRun {
		return err
	}
	return fmt.Errorf("nothing was reverted, because %d transactions of the window have also written keys outside the prefix %q: "+
		"pass a prefix that covers them or --all-keys, or --allow-partial-transactions to revert only their rows under the prefix", count, options.Prefix)
}

// visitPartialTransactions finds the candidates in the log, one segment at a time, and asks the change feed which of them are single transactions.
func (w *window) visitPartialTransactions(ctx context.Context, db *client.Client, prefix []byte, visit func(PartialTransaction) error) error {
	for sequence := w.span.First; sequence <= w.span.Last; sequence++ {
		candidates, err := w.listCandidates(ctx, sequence, prefix)
		if err == nil && len(candidates) > 0 {
			candidates, err = w.confirmCandidates(ctx, db, sequence, candidates, prefix)
		}
		if err != nil {
			return err
		}
		for _, transaction := range candidates {
			if err := visit(transaction); err != nil {
				return err
			}
		}
	}
	return nil
}

// listCandidates returns the window's timestamps in one segment that have keys of both kinds, in ascending order.
func (w *window) listCandidates(ctx context.Context, sequence uint64, prefix []byte) (candidates []PartialTransaction, _ error) {
	span, commits := w.span, map[kv.Timestamp]*PartialTransaction{}
	span.First, span.Last = sequence, sequence
	err := w.archive.Log.Read(ctx, span, recordfile.KeyRange{End: []byte(kv.SystemKeyPrefix)}, func(record recordfile.Record) {
		if commits[record.Timestamp] == nil {
			commits[record.Timestamp] = &PartialTransaction{Timestamp: client.Timestamp(record.Timestamp)}
		}
		commits[record.Timestamp].addKey(record.Key, prefix)
	})
	for _, timestamp := range slices.Sorted(maps.Keys(commits)) {
		if commits[timestamp].hasBothKinds() {
			candidates = append(candidates, *commits[timestamp])
		}
	}
	return candidates, err
}

// confirmCandidates returns the partial transactions at the timestamps of candidates, or all candidates if the feed no longer has those.
func (w *window) confirmCandidates(ctx context.Context, db *client.Client, sequence uint64, candidates []PartialTransaction, prefix []byte) (confirmed []PartialTransaction, _ error) {
	header, err := w.archive.Log.ReadHeader(ctx, sequence)
	if err != nil {
		return nil, err
	}
	start := client.ReadPoint{Timeline: header.End.Timeline, Timestamp: candidates[0].Timestamp - 1}
	for batch, err := range db.Watch(ctx, client.WatchOptions{After: start, EndTimestamp: candidates[len(candidates)-1].Timestamp, Unconfirmed: true}) {
		if errors.Is(err, client.ErrHistoryExpired) || errors.Is(err, client.ErrHistoryDiverged) {
			return candidates, nil
		} else if err != nil {
			return nil, fmt.Errorf("read the window's transactions: %w", err)
		}
		for _, transaction := range batch.Transactions {
			partial := PartialTransaction{Timestamp: transaction.Timestamp, ID: transaction.ID.String()}
			for _, mutation := range transaction.Mutations {
				partial.addKey(mutation.Key, prefix)
			}
			if partial.hasBothKinds() {
				confirmed = append(confirmed, partial)
			}
		}
	}
	return confirmed, nil
}
