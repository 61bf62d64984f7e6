package incarnation

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// modelReplica has, at index timestamp-1, the ID of the leader that resolved each timestamp.
type modelReplica struct {
	chain     Chain
	resolvers []uint64
}

func (r modelReplica) getEnd() kv.Timestamp { return kv.Timestamp(len(r.resolvers)) }

func (r modelReplica) getHistory() *wire.History {
	return &wire.History{Incarnations: r.chain, End: uint64(r.getEnd())}
}

func (r modelReplica) countCommon(other modelReplica) (count kv.Timestamp) {
	for count < min(r.getEnd(), other.getEnd()) && r.resolvers[count] == other.resolvers[count] {
		count++
	}
	return count
}

// Every step keeps its input, as a copy of a disk would.
func TestComparisonMatchesModelAcrossRestoresStreamsAndForks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicas := []modelReplica{{}}
		for id := uint64(1); id < 30; id++ {
			r, source := rapid.SampledFrom(replicas).Draw(t, "replica"), rapid.SampledFrom(replicas).Draw(t, "source")
			common := r.countCommon(source)
			if actual := FindCommonTimestamp(r.getHistory(), source.getHistory()); actual != common {
				t.Fatalf("the common timestamp is %d, expected %d", actual, common)
			}
			isPrefix := common == min(r.getEnd(), source.getEnd())
			if relation := Compare(r.getHistory(), source.getHistory()); relation == Unknown || (relation == Prefix) != isPrefix {
				t.Fatalf("the relation of %v to %v is %d", r.resolvers, source.resolvers, relation)
			}
			switch count := rapid.IntRange(0, 3).Draw(t, "count"); {
			case isPrefix && r.getEnd() < source.getEnd():
				after := r.getEnd() - min(kv.Timestamp(count), r.getEnd())
				r = modelReplica{r.chain.Truncate(r.getEnd()).Extend(r.getEnd(), source.chain.Describe(after, source.getEnd())), source.resolvers}
			case rapid.IntRange(0, 3).Draw(t, "kind") == 0:
				fork := r.getEnd() - min(kv.Timestamp(count), r.getEnd())
				r = modelReplica{r.chain.Truncate(fork), r.resolvers[:fork]}
			default:
				r = modelReplica{r.chain.Append(&wire.Incarnation{Id: id, Start: uint64(r.getEnd())}), slices.Concat(r.resolvers, slices.Repeat([]uint64{id}, count))}
			}
			replicas = append(replicas, r)
		}
	})
}

func TestHistoryWithoutIncarnationsIsNeverAPrefix(t *testing.T) {
	primary := &wire.History{End: 30, Incarnations: Chain{{Id: 1, Start: 10}, {Id: 2, Start: 20, IsAlwaysRecorded: true}}}
	for end, expected := range map[uint64]Relation{0: Prefix, 10: Unknown, 20: Unknown, 21: Diverged} {
		if actual := Compare(&wire.History{End: end}, primary); actual != expected {
			t.Errorf("the relation at %d is %d, expected %d", end, actual, expected)
		}
	}
	if rollback := PlanRollback("west", &wire.History{End: 25}, primary); rollback.CommonTimestamp != 0 || rollback.UnknownUpTo != 20 {
		t.Errorf("the rollback is {%v}, expected no common timestamp and unknown commits up to 20", rollback)
	}
}

func TestBatchWithoutHistoryLeavesEarlierTimestampsUnknown(t *testing.T) {
	if chain := (Chain{{Id: 1}}).Extend(5, nil); len(chain) > 0 {
		t.Errorf("the chain is %v, expected an empty one", chain)
	}
}

func TestChainIsBoundedAndItsDroppedPartUnknown(t *testing.T) {
	const listLength = 1000
	var chain Chain
	inheritedCount := 0
	for start := range uint64(maxChainLength + 1) {
		chain = chain.Append(&wire.Incarnation{Id: start + 1, Start: start, IsAlwaysRecorded: true, InheritedCommits: make([]uint64, listLength)})
	}
	for _, element := range chain {
		inheritedCount += len(element.InheritedCommits)
	}
	if len(chain) != maxChainLength || inheritedCount > maxInheritedCount+listLength {
		t.Errorf("the chain has %d incarnations and %d inherited commits", len(chain), inheritedCount)
	}
	behind := &wire.History{End: 1, Incarnations: Chain{{Id: 1}}}
	if relation := Compare(behind, &wire.History{Incarnations: chain, End: 2 * maxChainLength}); relation != Unknown {
		t.Errorf("the relation is %d, expected Unknown", relation)
	}
}

func TestRollbackSharesTheCommitsThatTheRestoredSiteInherited(t *testing.T) {
	original := &wire.History{End: 30, Incarnations: Chain{{Id: 1}, {Id: 2, Start: 20, Site: "east", InheritedCommits: []uint64{8}}}}
	restored := &wire.History{End: 30, Incarnations: Chain{{Id: 1}, {Id: 3, Start: 10, Site: "east", InheritedCommits: []uint64{7}}}}
	for _, rollback := range []*wire.Rollback{PlanRollback("west", original, restored), PlanRollback("east", restored, original)} {
		if rollback.CommonTimestamp != 10 || !slices.Equal(rollback.SharedCommits, []uint64{7}) {
			t.Errorf("the rollback is {%v}, expected timestamp 10 and the shared commit 7", rollback)
		}
	}
}

func TestRollbackFindsTheRestoredSiteAfterAnElectionInBothHistories(t *testing.T) {
	shipped := &wire.History{End: 30, Incarnations: Chain{{Id: 1}, {Id: 2, Start: 10, Site: "east", InheritedUpTo: 11}}}
	for start, expectedUnknownUpTo := range map[uint64]uint64{10: 0, 12: 12} {
		restored := &wire.History{End: 30, Incarnations: Chain{{Id: 1}, {Id: 3, Start: start, Site: "east", InheritedCommits: []uint64{7}}}}
		for _, rollback := range []*wire.Rollback{PlanRollback("west", shipped, restored), PlanRollback("east", restored, shipped)} {
			if rollback.CommonTimestamp != 10 || rollback.UnknownUpTo != expectedUnknownUpTo || !slices.Equal(rollback.SharedCommits, []uint64{7}) {
				t.Errorf("the rollback is {%v}, expected timestamp 10, unknown commits up to %d and the shared commit 7", rollback, expectedUnknownUpTo)
			}
			if expected := min(11, expectedUnknownUpTo); rollback.SharedUpTo != expected {
				t.Errorf("the rollback is {%v}, expected shared commits up to %d", rollback, expected)
			}
		}
	}
}

func TestRecoveryExcusesOnlyTheTimestampsThatItSkipped(t *testing.T) {
	chain := Chain{{Id: 1}, {Id: 2, Start: 10, FollowsRecovery: true}, {Id: 3, Start: 10}, {Id: 4, Start: 50}}
	for timestamp, expected := range map[kv.Timestamp]bool{10: false, 11: true, 50: true, 51: false} {
		if chain.IsSkippedByRecovery(timestamp) != expected {
			t.Errorf("IsSkippedByRecovery(%d) is %t", timestamp, !expected)
		}
	}
}
