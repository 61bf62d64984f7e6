package acceptance

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// settleEntries runs `reconcile` with arguments and the IDs of the pending entries that match, and returns their count.
func (r *run) settleEntries(matches func(exportedEntry) bool, arguments ...string) (count int, err error) {
	const idsPerCommand = 5000
	var ids []string
	for _, entry := range r.exportEntries() {
		if entry.State == "pending" && matches(entry) {
			ids = append(ids, entry.ID)
		}
	}
	for chunk := range slices.Chunk(ids, idsPerCommand) {
		err = errors.Join(err, r.runCommand(nil, slices.Concat([]string{"reconcile"}, arguments, chunk)...))
	}
	return len(ids), err
}

// applyRemainingEntries applies every entry by its ID, except those that are incomplete or whose Add may be
// out of bounds. If the first round leaves any of those, it dismisses them, because they block their keys.
func (r *run) applyRemainingEntries() {
	mayBeRefused := func(entry exportedEntry) bool {
		return !entry.Complete || slices.ContainsFunc(entry.Mutations, func(mutation exportedMutation) bool { return mutation.Minimum != "" })
	}
	r.waitUntil("the remaining entries are applied", func() error {
		count, err := r.settleEntries(func(exportedEntry) bool { return true }, "apply", "--allow-affected", "--overwrite")
		if count == 0 {
			return nil
		}
		_, _ = r.settleEntries(mayBeRefused, "dismiss") // The next round repeats a failed command.
		return errors.Join(fmt.Errorf("%d entries were pending", count), err)
	})
}

func listPendingEntries(entries []exportedEntry) []exportedEntry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry exportedEntry) bool { return entry.State != "pending" })
}

// checkApplyAllCompletes repeats `apply --all` without faults or load, because a fault may have interrupted the earlier commands.
// It must apply or refuse each pending entry. before has the entries from before the earlier commands.
func (r *run) checkApplyAllCompletes(before []exportedEntry) {
	var remaining []exportedEntry
	r.waitUntil("apply --all accounts for every pending entry", func() error {
		pendingCount := len(listPendingEntries(r.exportEntries()))
		// A refused entry makes the command fail too.
		output, err := localclustertest.RunCommand(r.t, slices.Concat(r.buildApplyAllArguments(), []string{"--dir", r.cluster.Directory(), "--output", "json"})...)
		var report struct {
			SettledCount int `json:"settled_count"`
			FailedCount  int `json:"failed_count"`
		}
		if decodeErr := json.NewDecoder(strings.NewReader(output)).Decode(&report); decodeErr != nil {
			return errors.Join(err, decodeErr)
		}
		remaining = listPendingEntries(r.exportEntries())
		if report.SettledCount+report.FailedCount != pendingCount || report.FailedCount != len(remaining) {
			return errors.Join(fmt.Errorf("%d entries were pending, %d still are, and the report is %+v", pendingCount, len(remaining), report), err)
		}
		return nil
	})
	appliedCount, unaffectedCount := len(listPendingEntries(before))-len(remaining), countUnaffectedEntries(remaining)
	r.logStep("apply --all has applied %d entries, and refused %d, of which %d look unaffected", appliedCount, len(remaining), unaffectedCount)
	hasOneOrigin := !slices.ContainsFunc(before, func(entry exportedEntry) bool {
		return entry.Timeline != before[0].Timeline || entry.State != "pending"
	})
	if appliedCount == 0 && unaffectedCount > 0 && hasOneOrigin && len(r.recoveredTimelines) == 0 {
		r.t.Errorf("apply --all has applied no entry, although %d are complete, unconditional, unchanged and first on their keys", unaffectedCount)
	}
}

// countUnaffectedEntries counts the complete entries without conditions that only put unchanged keys which no earlier entry writes.
func countUnaffectedEntries(pending []exportedEntry) (count int) {
	isWritten := map[string]bool{}
	for _, entry := range pending {
		isUnaffected := entry.Complete && !entry.OutcomeUnknown && entry.Conditional != nil && !*entry.Conditional
		for _, mutation := range entry.Mutations {
			isUnaffected = isUnaffected && mutation.Operation == history.Put && !mutation.ChangedSinceFork && !isWritten[mutation.Key]
			isWritten[mutation.Key] = true
		}
		if isUnaffected {
			count++
		}
	}
	return count
}

// checkGuardedEntriesWereSkipped takes the entries from before `apply --all --overwrite`.
func (r *run) checkGuardedEntriesWereSkipped(before []exportedEntry) {
	isGuarded := map[string]bool{}
	for _, entry := range before {
		isAdd := func(mutation exportedMutation) bool { return mutation.Operation == history.Add }
		isGuarded[entry.ID] = (entry.Conditional == nil || *entry.Conditional || slices.ContainsFunc(entry.Mutations, isAdd)) &&
			slices.ContainsFunc(entry.Mutations, func(mutation exportedMutation) bool { return mutation.ChangedSinceFork })
	}
	guardedCount := 0
	for _, entry := range r.exportEntries() {
		if !isGuarded[entry.ID] {
			continue
		}
		if guardedCount++; entry.State != "pending" {
			r.t.Errorf("apply --all --overwrite has applied the conflicting entry %s, which had adds, conditions or reads", entry.ID)
		}
	}
	r.logStep("%d conflicting entries had adds, conditions or reads", guardedCount)
}

// checkApplyOrder requires that the entries of each key were applied in commit order, unless both writes are Adds.
func (r *run) checkApplyOrder(entries []exportedEntry) {
	finalVersions := map[string]history.Timestamp{}
	for _, row := range r.history.FinalRows {
		finalVersions[row.Key] = row.Version
	}
	lastWrites, lastReplacements := map[string]history.Timestamp{}, map[string]history.Timestamp{}
	for _, entry := range entries {
		markerIndex := slices.IndexFunc(entry.Mutations, func(mutation exportedMutation) bool { return strings.HasPrefix(mutation.Key, history.MarkerPrefix) })
		if entry.State != "applied" || markerIndex < 0 {
			continue
		}
		appliedAt := finalVersions[entry.Mutations[markerIndex].Key]
		for _, mutation := range entry.Mutations {
			predecessor := lastReplacements[mutation.Key]
			if mutation.Operation != history.Add {
				predecessor, lastReplacements[mutation.Key] = lastWrites[mutation.Key], appliedAt
			}
			if lastWrites[mutation.Key] = max(lastWrites[mutation.Key], appliedAt); appliedAt <= predecessor {
				r.t.Errorf("entry %s was applied at %d, and an earlier entry on its key %q at %d", entry.ID, appliedAt, mutation.Key, predecessor)
			}
		}
	}
}
