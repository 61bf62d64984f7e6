package reconcile

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// settledWrites finds the entries whose keys differ from what their transaction saw, although no client has written them:
//
//   - A lost debit has read a lost credit, and the operator dismisses the credit.
//   - A failover loses a debit, its client repeats it, and a second failover loses the repeat. The first is applied.
//   - A restored primary books a berth again, because it lacks the booking that only the standby had received. That one is applied.
//
// An entry that was settled before a later one's fork does not matter, because that transaction saw the result.
type settledWrites struct {
	request *pb.SettleLostTransactionsRequest
	groups  []*settledGroup
}

// settledGroup has the entries that share a settledOrigin. There are a few per failover, or per shard after lost history.
type settledGroup struct {
	settledOrigin
	// writers maps the hash of a key to the entry that was settled last.
	writers map[uint64]*settledEntry
}

type settledOrigin struct {
	state pb.LostTransaction_State
	// isPurged means that the timeline is unknown, and that the entries count as writing every key.
	isPurged bool
	// A timeline can have several histories. Only entries with equal forks count as being from one.
	timeline, fork uint64
	// stripe is that of the commit timestamps. Timelines with different stripes are different.
	stripe int64
	// isOnlyFromStandby separates the commits that a primary has lost unnoticed from those that it has made afterwards.
	isOnlyFromStandby bool
}

type settledEntry struct {
	id        entryID
	timestamp uint64
}

func getStripe(entry *pb.LostTransaction) int64 {
	return failover.GetOrderGroup(0, kv.Timestamp(entry.CommitTimestamp), false)
}

func getOrigin(entry *pb.LostTransaction, state pb.LostTransaction_State) settledOrigin {
	return settledOrigin{state, entry.Purged, entry.Timeline, entry.ForkTimestamp, getStripe(entry), entry.OnlyFromStandby}
}

func (s *settledWrites) addEntry(entry *pb.LostTransaction, state pb.LostTransaction_State) {
	id, _ := parseEntryID(entry.Id) // The log has formatted it.
	if id == id.getRequestID() {
		return
	}
	origin := getOrigin(entry, state)
	index := slices.IndexFunc(s.groups, func(group *settledGroup) bool { return group.settledOrigin == origin })
	if index < 0 {
		index, s.groups = len(s.groups), append(s.groups, &settledGroup{origin, map[uint64]*settledEntry{}})
	}
	// An entry that this pass has settled was read without a timestamp.
	group, settled := s.groups[index], &settledEntry{id, cmp.Or(entry.SettledTimestamp, math.MaxUint64)}
	if entry.Purged {
		group.addWriter(nil, settled)
	}
	for _, mutation := range entry.Mutations {
		group.addWriter(mutation.Key, settled)
	}
}

func (g *settledGroup) hashKey(key []byte) uint64 {
	if g.isPurged {
		return 0
	}
	return xxhash.Sum64(key)
}

func (g *settledGroup) addWriter(key []byte, settled *settledEntry) {
	if g.findWriter(key, settled.timestamp) == nil {
		g.writers[g.hashKey(key)] = settled
	}
}

// findWriter returns an entry that writes key and was settled above timestamp, or nil.
func (g *settledGroup) findWriter(key []byte, timestamp uint64) *settledEntry {
	if writer := g.writers[g.hashKey(key)]; writer != nil && writer.timestamp > timestamp {
		return writer
	}
	return nil
}

// checkEntry returns an error if an added entry affects entry.
func (s *settledWrites) checkEntry(entry *pb.LostTransaction) error {
	if mayOverwrite(entry, s.request) {
		return nil
	}
	for _, group := range s.groups {
		if err := group.checkEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// hasHistoryOf reports whether entry, which has the group's stripe, has seen the group's earlier commits.
func (g *settledGroup) hasHistoryOf(entry *pb.LostTransaction) bool {
	if g.isPurged {
		return !entry.FollowsLostHistory
	}
	return g.timeline == entry.Timeline && g.fork == entry.ForkTimestamp
}

func (g *settledGroup) checkEntry(entry *pb.LostTransaction) error {
	isDismissed := g.state == pb.LostTransaction_DISMISSED
	// The timestamps of such entries may have been issued twice, so they do not say which write is the later one.
	isUnordered := g.stripe == getStripe(entry) && g.isOnlyFromStandby != entry.OnlyFromStandby
	isSameTimeline := g.stripe == getStripe(entry) && g.hasHistoryOf(entry) && !isUnordered
	if isDismissed && !mayBeConditional(entry) || !isDismissed && isSameTimeline {
		return nil
	}
	isShared := func(mutation *pb.Mutation) bool { return g.findWriter(mutation.Key, entry.ForkTimestamp) != nil }
	index := slices.IndexFunc(entry.Mutations, isShared)
	hasOwnKey := slices.ContainsFunc(entry.Mutations, func(mutation *pb.Mutation) bool { return !isShared(mutation) })
	// A repeat that only replaces the rows of the original takes effect once.
	if index < 0 || isIdempotent(entry) && !hasOwnKey && !isUnordered && (!g.isPurged || len(entry.Mutations) == 1) {
		return nil
	}
	key := entry.Mutations[index].Key
	id, verb := g.findWriter(key, entry.ForkTimestamp).id, "writes"
	if g.isPurged {
		verb = "is purged and may have written"
	}
	if isDismissed {
		return newReviewError("the transaction had conditions or reads, and the dismissed entry %v %s key %q", id, verb, key)
	}
	return newReviewError("the transaction may repeat or contradict the applied entry %v, which another failover has lost, and which %s key %q", id, verb, key)
}
