package locks

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// span is a key range or a single key.
type span struct {
	kv.Range
	// includesEnd is set for a single key, which is both Start and End.
	includesEnd bool
}

func newKeySpan(key []byte) span { return span{kv.Range{Start: key, End: key}, true} }

// reaches reports whether s does not end before key.
func (s *span) reaches(key []byte) bool {
	order := bytes.Compare(key, s.End)
	return order < 0 || order == 0 && s.includesEnd || len(s.End) == 0
}

// interval is an element of an intervalTree.
type interval[V comparable] struct {
	span
	rank  uint64
	value V
	// owner is zero, or lets a search skip the interval.
	owner uint64

	// priority is random. It balances the tree, and its low half orders the intervals with equal starts.
	priority uint64
	children [2]*interval[V]
	// These summarize the subtree: the span that ends last, the lowest rank, and the owner of all intervals or else zero.
	furthest           *span
	minRank, soleOwner uint64
}

// intervalTree finds a span that overlaps another and has at most a given rank. It is
// a treap, so its operations take logarithmic time. The zero value is empty.
type intervalTree[V comparable] struct {
	root *interval[V]
	// random has a fixed seed, because actors are deterministic.
	random rand.PCG
}

func (t *intervalTree[V]) insert(bounds span, rank uint64, value V) *interval[V] {
	return t.insertOwned(bounds, rank, 0, value)
}

func (t *intervalTree[V]) insertOwned(bounds span, rank, owner uint64, value V) *interval[V] {
	added := &interval[V]{span: bounds, rank: rank, value: value, owner: owner, priority: t.random.Uint64()}
	t.root = t.root.insert(added)
	return added
}

func (t *intervalTree[V]) remove(removed *interval[V]) { t.root = t.root.remove(removed) }

// find returns the first value that overlaps query, has a rank of at most maxRank, and does not belong to skippedOwner unless that is zero.
func (t *intervalTree[V]) find(query span, maxRank, skippedOwner uint64) (value V, found bool) {
	if match := t.root.find(&query, maxRank, skippedOwner); match != nil {
		return match.value, true
	}
	return value, false
}

func (n *interval[V]) find(query *span, maxRank, skippedOwner uint64) *interval[V] {
	for ; n != nil && n.minRank <= maxRank && (skippedOwner == 0 || n.soleOwner != skippedOwner) && n.furthest.reaches(query.Start); n = n.children[1] {
		if match := n.children[0].find(query, maxRank, skippedOwner); match != nil || !query.reaches(n.Start) {
			return match
		}
		if n.rank <= maxRank && n.reaches(query.Start) && (skippedOwner == 0 || n.owner != skippedOwner) {
			return n
		}
	}
	return nil
}

// selectChild returns the index of the subtree to which other belongs.
func (n *interval[V]) selectChild(other *interval[V]) int {
	return max(0, cmp.Or(bytes.Compare(other.Start, n.Start), cmp.Compare(uint32(other.priority), uint32(n.priority)), cmp.Compare(other.priority, n.priority)))
}

func (n *interval[V]) insert(added *interval[V]) *interval[V] {
	if n == nil {
		return added.updateSummary()
	}
	side := n.selectChild(added)
	child := n.children[side].insert(added)
	if n.children[side] = child; child.priority <= n.priority {
		n.includeSummary(child)
		return n
	}
	n.children[side] = child.children[1-side]
	child.children[1-side] = n.updateSummary()
	return child.updateSummary()
}

func (n *interval[V]) remove(removed *interval[V]) *interval[V] {
	if n == removed {
		return mergeIntervals(n.children[0], n.children[1])
	}
	side := n.selectChild(removed)
	n.children[side] = n.children[side].remove(removed)
	if n.furthest != &removed.span && (n.minRank < removed.rank || n.minRank == n.rank) && n.soleOwner == n.owner {
		return n
	}
	return n.updateSummary()
}

func mergeIntervals[V comparable](left, right *interval[V]) *interval[V] {
	switch {
	case left == nil || right == nil:
		return cmp.Or(left, right)
	case left.priority > right.priority:
		left.children[1] = mergeIntervals(left.children[1], right)
		return left.updateSummary()
	default:
		right.children[0] = mergeIntervals(left, right.children[0])
		return right.updateSummary()
	}
}

// updateSummary returns n.
func (n *interval[V]) updateSummary() *interval[V] {
	n.furthest, n.minRank, n.soleOwner = &n.span, n.rank, n.owner
	for _, child := range n.children {
		if child != nil {
			n.includeSummary(child)
		}
	}
	return n
}

func (n *interval[V]) includeSummary(child *interval[V]) {
	n.minRank = min(n.minRank, child.minRank)
	if child.soleOwner != n.soleOwner {
		n.soleOwner = 0
	}
	if n.furthest != child.furthest && len(n.furthest.End) > 0 && child.furthest.reaches(n.furthest.End) {
		n.furthest = child.furthest
	}
}
