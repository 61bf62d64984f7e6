package loadsample

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// maxListedKeyCount is the number of keys that a summary lists for each measure.
const maxListedKeyCount = 250

// summarize requires that the session has ended.
func (current *session) summarize(canRead func(key []byte) bool) *pb.SampleLoadResponse {
	response := &pb.SampleLoadResponse{SamplingInterval: 1 << current.minLevel}
	keys, shards, callers := map[string]*pb.KeyLoad{}, map[uint32]*pb.ShardLoad{}, map[string]*pb.CallerLoad{}
	for _, sample := range current.samples {
		for _, used := range sample.keys {
			if !canRead(used.key) {
				response.HasHiddenKeys = true
				continue
			}
			load := provideEntry(keys, string(used.key), &pb.KeyLoad{Key: used.key, Shard: uint32(used.shard), Totals: &pb.LoadTotals{}})
			load.Totals.Add(sample.scaleUsage(used.usage, response.SamplingInterval))
		}
		for shard, used := range sample.shards {
			load := provideEntry(shards, uint32(shard), &pb.ShardLoad{Shard: uint32(shard), Totals: &pb.LoadTotals{}})
			load.Totals.Add(sample.scaleUsage(*used, response.SamplingInterval))
		}
		load := provideEntry(callers, sample.callerName, &pb.CallerLoad{Name: sample.callerName, Totals: &pb.LoadTotals{}})
		load.Totals.Add(sample.scaleUsage(sample.total, response.SamplingInterval))
	}
	response.Keys = selectHighestKeys(slices.Collect(maps.Values(keys)))
	response.Shards, response.Callers = slices.Collect(maps.Values(shards)), slices.Collect(maps.Values(callers))
	return response
}

// provideEntry returns the element of entries for key, which it first sets to initial if there is none.
func provideEntry[Key comparable, Entry any](entries map[Key]*Entry, key Key, initial *Entry) *Entry {
	entries[key] = cmp.Or(entries[key], initial)
	return entries[key]
}

// scaleUsage returns the totals of weight requests like s, which has had used.
func (s *Sample) scaleUsage(used usage, weight uint64) *pb.LoadTotals {
	totals := &pb.LoadTotals{ReadCount: weight, ByteCount: weight * uint64(used.byteCount)}
	if used.isWrite {
		totals.ReadCount, totals.WriteCount = 0, weight
	}
	if used.hasConflict {
		totals.ConflictCount = weight
	}
	if used.isLocked {
		totals.LockWaitUs = weight * uint64(s.lockWait.Microseconds())
	}
	return totals
}

func selectHighestKeys(keys []*pb.KeyLoad) []*pb.KeyLoad {
	selected := map[*pb.KeyLoad]bool{}
	for _, getMeasure := range []func(*pb.LoadTotals) uint64{
		(*pb.LoadTotals).GetRequestCount, (*pb.LoadTotals).GetByteCount, (*pb.LoadTotals).GetConflictCount, (*pb.LoadTotals).GetLockWaitUs,
	} {
		slices.SortFunc(keys, func(left, right *pb.KeyLoad) int {
			return cmp.Compare(getMeasure(right.Totals), getMeasure(left.Totals))
		})
		for _, load := range keys[:min(len(keys), maxListedKeyCount)] {
			if getMeasure(load.Totals) > 0 {
				selected[load] = true
			}
		}
	}
	return slices.Collect(maps.Keys(selected))
}
