package sim

import (
	"slices"
)

// finishWithDetachment ends a run in which a single site has no other way to continue. The state that `site detach`
// makes of the disks of machines takes the place of the final state. Each part of a commit must be live or exported unless
// its shard is destroyed, and the history is replayed as far as all shards are complete.
func (s *simulation) finishWithDetachment(p *process, machines []*machine) {
	d := s.checkDetachment(s.copyDisks(p, machines, false), isNoTransaction)
	end := d.plan.Cut
	for _, shard := range d.plan.Shards {
		end = min(end, shard.CompleteUpTo)
	}
	live, exported := indexVersions(d.final), s.indexEntriesByKey(d.final)
	for _, t := range s.history.transactionOrder {
		markers := listMarkers(t)
		for _, key := range markers {
			if version := live[key]; version != 0 {
				s.recordCommit(t, version, "the detached site")
			}
		}
		isMissing := func(key string) bool {
			return live[key] == 0 && (t.commitTimestamp <= end || exported[key] == nil && !s.isOnDestroyedShard([]byte(key)))
		}
		if index := slices.IndexFunc(markers, isMissing); t.commitTimestamp != 0 && index >= 0 {
			s.fail("P1 durability", "transaction %v committed at %v, and the detached site, which is complete up to %v, lacks its marker %q",
				t.id, t.commitTimestamp, end, markers[index])
		}
	}
	s.counts["history replayed from a detached site"]++
	s.replayTimeline(s.monitor.timelineOrder[0], end, s.history.transactionOrder, s.history.reads)
	panic(endOfScript)
}

// listMembersExcept returns the members of the first primary that are not in excluded.
func (s *simulation) listMembersExcept(excluded []*machine) []*machine {
	return slices.DeleteFunc(s.listMembers(east), func(m *machine) bool { return slices.Contains(excluded, m) })
}
