package locks

import (
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// SearchPrefetcher overlaps the cache misses of searches for keys, which may be in different tables. The zero value is empty.
type SearchPrefetcher[H Holder] struct{ buckets []**keyLock[H] }

// Add announces a search for key in table.
func (p *SearchPrefetcher[H]) Add(table *Table[H], key []byte) {
	bucket := table.keys.getBucket(HashKey(key))
	prefetch.Value(bucket)
	p.buckets = append(p.buckets, bucket)
}

// Finish prefetches the first lock that each search will read, and forgets the searches.
func (p *SearchPrefetcher[H]) Finish() {
	for _, bucket := range p.buckets {
		prefetch.Value(*bucket)
	}
	clear(p.buckets)
	p.buckets = p.buckets[:0]
}

const maxPrefetchedHoldCount = 8

// PrefetchReleases precedes the Release of grants. Each pass reads what the previous one has requested.
func (t *Table[H]) PrefetchReleases(grants []*Grant[H]) {
	for _, grant := range grants {
		prefetch.Value(grant)
	}
	for _, grant := range grants {
		prefetch.Slice(grant.keyHolds)
		grant.member.PrefetchNeighbors()
	}
	for _, grant := range grants {
		for index := range min(len(grant.keyHolds), maxPrefetchedHoldCount) {
			prefetch.Value(grant.keyHolds[index].Value.lock)
		}
	}
	for _, grant := range grants {
		for index := range min(len(grant.keyHolds), maxPrefetchedHoldCount) {
			prefetch.Value(t.keys.getBucket(grant.keyHolds[index].Value.lock.hash))
		}
	}
}
