package history

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// newSampleFeed returns the complete feed of the sample history.
func newSampleFeed(h *History) Feed {
	feed := Feed{Name: "the feed", Last: Position{promoted, 220}, Resolved: 220, End: FeedComplete}
	positions := []Position{{first, 10}, {first, 20}, {first, 30}, {promoted, 205}, {promoted, 210}}
	for index, name := range []string{"insert", "rewrite", "unknown", "delete", "lost"} {
		attempts := h.getOperation(name).Attempts
		mutations := slices.Clone(attempts[len(attempts)-1].Mutations)
		mutations[0].IsBounded = false
		feed.Transactions = append(feed.Transactions, FeedTransaction{Position: positions[index], ID: name, Mutations: mutations})
	}
	return feed
}

func TestDoctoredFeedsFail(t *testing.T) {
	endAt := func(feed *Feed, last Position, end FeedEnd) {
		feed.Transactions, feed.Last, feed.Resolved, feed.End = feed.Transactions[:3], last, last.Timestamp, end
	}
	for _, doctored := range []struct {
		name, message string
		change        func(*Feed)
	}{
		{"nothing", "", func(*Feed) {}},
		{"a transaction is missing", "has a gap", func(f *Feed) { f.Transactions = slices.Delete(f.Transactions, 1, 2) }},
		{"the end is missing", "has a gap", func(f *Feed) { endAt(f, Position{first, 50}, FeedComplete) }},
		{"a transaction is partial", "with the mutations", func(f *Feed) { f.Transactions[0].Mutations = f.Transactions[0].Mutations[1:] }},
		{"a transaction is repeated", "repeats or reorders", func(f *Feed) { f.Transactions = slices.Insert(f.Transactions, 1, f.Transactions[1]) }},
		{"a transaction is below a resolved timestamp", "repeats or reorders", func(f *Feed) { f.Transactions[1].Resolved = 20 }},
		{"the feed continues after a lost transaction", "with the mutations", func(f *Feed) {
			f.Transactions = slices.Insert(f.Transactions, 3, FeedTransaction{Position: Position{switched, 120}, ID: "lost", Mutations: f.Transactions[4].Mutations})
		}},
		{"an ordinary failover retracts", "diverged at", func(f *Feed) { endAt(f, Position{switched, 115}, FeedDiverged) }},
		{"a recent token expires", "expired at", func(f *Feed) { endAt(f, Position{first, 50}, FeedExpired) }},
		{"a recent token expires from short logs", "expired at", func(f *Feed) {
			endAt(f, Position{first, 50}, FeedExpired)
			f.MayExpire, f.EndTime = true, minFeedHistory
		}},
		{"an old token expires from short logs", "", func(f *Feed) {
			endAt(f, Position{first, 30}, FeedExpired)
			f.MayExpire, f.EndTime = true, time.Hour
		}},
	} {
		history := newSampleHistory()
		history.Feeds = []Feed{newSampleFeed(history)}
		doctored.change(&history.Feeds[0])
		violations := Check(history).Violations
		isFound := slices.ContainsFunc(violations, func(v Violation) bool {
			return v.Promise == ChangeFeed && strings.Contains(v.Message, doctored.message)
		})
		if isFound != (doctored.message != "") {
			t.Errorf("%s: violations %q, expected %q", doctored.name, violations, doctored.message)
		}
	}
}
