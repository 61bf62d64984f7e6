package cli

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
)

const commitTimeLayout = "2006-01-02T15:04:05.000Z"

// lostRecord is the JSON form of an entry. 64-bit integers are strings, because JavaScript numbers have only 53 bits.
type lostRecord struct {
	ID                   string               `json:"id"`
	TransactionID        string               `json:"transaction_id"`
	Timeline             string               `json:"timeline"`
	CommitTimestamp      uint64               `json:"commit_timestamp,string"`
	CommitTime           string               `json:"commit_time"`
	State                string               `json:"state"`
	IsComplete           bool                 `json:"complete"`
	IsOutcomeUnknown     bool                 `json:"outcome_unknown,omitempty"`
	IsConditional        *bool                `json:"conditional,omitempty"`
	ReadsOnlyWrittenKeys bool                 `json:"reads_only_written_keys,omitempty"`
	IsFromJob            bool                 `json:"from_job,omitempty"`
	MissingShards        []uint32             `json:"missing_shards,omitempty"`
	ChangedKeyCount      int                  `json:"changed_key_count"`
	Mutations            []lostMutationRecord `json:"mutations"`
}

// purgedRecord is the JSON form of a purged entry.
type purgedRecord struct {
	ID            string `json:"id"`
	TransactionID string `json:"transaction_id"`
	State         string `json:"state"`
	IsPurged      bool   `json:"purged"`
}

type lostMutationRecord struct {
	Operation string `json:"operation"`
	jsonl.Record
	Amount    *int64 `json:"amount,omitempty,string"`
	Minimum   *int64 `json:"minimum,omitempty,string"`
	Maximum   *int64 `json:"maximum,omitempty,string"`
	IsChanged bool   `json:"changed_since_fork"`

	key []byte
}

type lostSummaryRecord struct {
	PendingCount    uint64 `json:"pending_count"`
	IncompleteCount uint64 `json:"incomplete_count"`
	AppliedCount    uint64 `json:"applied_count"`
	DismissedCount  uint64 `json:"dismissed_count"`
}

type lostListing struct {
	Summary      lostSummaryRecord `json:"summary"`
	Transactions []lostRecord      `json:"transactions"`
}

func formatCommitTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(commitTimeLayout)
}

func newLostSummaryRecord(summary *plimsollv1.LostTransactionSummary) lostSummaryRecord {
	return lostSummaryRecord{summary.PendingCount, summary.IncompleteCount, summary.AppliedCount, summary.DismissedCount}
}

func newLostRecord(entry *plimsollv1.LostTransaction, includesValues bool) lostRecord {
	record := lostRecord{
		ID: entry.Id, TransactionID: hex.EncodeToString(entry.TransactionId), Timeline: fmt.Sprintf("%016x", entry.Timeline),
		CommitTimestamp: entry.CommitTimestamp, CommitTime: formatCommitTime(entry.CommitUnixMs), State: strings.ToLower(entry.State.String()),
		IsComplete: entry.Complete, IsOutcomeUnknown: entry.OutcomeUnknown, IsConditional: entry.Conditional, MissingShards: entry.MissingShards,
		ReadsOnlyWrittenKeys: entry.ReadsOnlyWrittenKeys,
		IsFromJob:            entry.FromJob, ChangedKeyCount: len(entry.ChangedKeys), Mutations: []lostMutationRecord{},
	}
	// ChangedKeys is in the order of Mutations.
	changedKeys := entry.ChangedKeys
	for _, mutation := range entry.Mutations {
		output := lostMutationRecord{Operation: strings.ToLower(mutation.Kind.String()), Minimum: mutation.Minimum, Maximum: mutation.Maximum, key: mutation.Key}
		output.Key, output.KeyBase64 = jsonl.SplitField(mutation.Key)
		if output.IsChanged = len(changedKeys) > 0 && bytes.Equal(changedKeys[0], mutation.Key); output.IsChanged {
			changedKeys = changedKeys[1:]
		}
		if mutation.Kind == plimsollv1.Mutation_ADD {
			output.Amount = &mutation.Amount
		} else if mutation.Kind == plimsollv1.Mutation_PUT && includesValues {
			output.Value, output.ValueBase64 = jsonl.SplitField(mutation.Value)
		}
		record.Mutations = append(record.Mutations, output)
	}
	return record
}

func writeLostRecords(w io.Writer, entries []*plimsollv1.LostTransaction) error {
	buffered := bufio.NewWriter(w)
	for _, entry := range entries {
		record := newLostRecord(entry, true)
		var output any = record
		if entry.Purged {
			output = purgedRecord{record.ID, record.TransactionID, record.State, true}
		}
		if err := writeJSON(buffered, output); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func (listing lostListing) writeText(w io.Writer, summary *plimsollv1.LostTransactionSummary) {
	var rows [][]string
	for _, record := range listing.Transactions {
		state := record.State
		if record.IsOutcomeUnknown {
			state += ", outcome unknown"
		} else if !record.IsComplete {
			state += ", incomplete"
		} else if record.IsConditional != nil && *record.IsConditional {
			state += ", conditional"
		}
		rows = append(rows, []string{record.ID, record.CommitTime, state, fmt.Sprint(record.ChangedKeyCount), describeLostMutations(record.Mutations)})
	}
	if len(rows) > 0 {
		writeTable(w, []string{"ID", "COMMITTED", "STATE", "KEYS CHANGED", "WRITES"}, rows)
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, describeLostSummary(summary))
}

func describeLostMutations(mutations []lostMutationRecord) string {
	const maxListedMutations = 2
	var texts []string
	for _, mutation := range mutations[:min(len(mutations), maxListedMutations)] {
		texts = append(texts, mutation.Operation+" "+formatField(mutation.key))
	}
	if len(mutations) > maxListedMutations {
		texts = append(texts, fmt.Sprintf("and %d more", len(mutations)-maxListedMutations))
	}
	return strings.Join(texts, ", ")
}

func describeLostSummary(summary *plimsollv1.LostTransactionSummary) string {
	text := fmt.Sprintf("The reconciliation log has %d pending entries", summary.PendingCount)
	if summary.PendingCount > 0 {
		text += fmt.Sprintf(" (%d incomplete) from %s to %s",
			summary.IncompleteCount, formatCommitTime(summary.FirstCommitUnixMs), formatCommitTime(summary.LastCommitUnixMs))
	}
	return text + fmt.Sprintf(", %d applied and %d dismissed.", summary.AppliedCount, summary.DismissedCount)
}
