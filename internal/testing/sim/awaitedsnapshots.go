package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
)

const (
	// maxStaleWaitTime bounds the time for which a removal's message may name a snapshot that has ended.
	maxStaleWaitTime  = 2 * time.Second
	snapshotWaitCheck = "wait for snapshots"
)

// releaseAwaitedSnapshots runs `snapshot release` if a removal in site says that it waits only for snapshots.
// It fails the run unless the named node has the last copy of a readable snapshot, and releases only such snapshots.
func (s *simulation) releaseAwaitedSnapshots(p *process, site string) {
	for deadline := s.now + maxStaleWaitTime; ; p.sleep(pollInterval) {
		members := s.listMembers(site)
		message := members[0].instance.node.Agent.GetStatus().MembershipProcedure.GetMessage()
		if !strings.Contains(message, "plimsoll snapshot list") {
			return
		}
		if timestamps := s.listAwaitedSnapshots(site, message); len(timestamps) > 0 {
			s.counts["removal that waited for a snapshot"]++
			for _, m := range members {
				m.releasePins(timestamps)
			}
			return
		}
		if s.now > deadline {
			s.fail(snapshotWaitCheck, "site %s has reported %q for %v, but that node is not a leaving node with the last copy of a readable snapshot",
				site, message, maxStaleWaitTime)
		}
	}
}

// listAwaitedSnapshots returns the timestamps of the snapshots that the members of site have for
// every shard, and of which the leaving node that message names has a shard that no remaining node has.
func (s *simulation) listAwaitedSnapshots(site, message string) (timestamps []uint64) {
	members, leavingNodes := s.listMembers(site), s.monitor.siteStates[site].MembershipTarget.GetLeaving()
	isLeaving := func(m *machine) bool { return slices.Contains(leavingNodes, uint32(m.settings.ID)) }
	remaining := slices.DeleteFunc(slices.Clone(members), isLeaving)
	for _, m := range members {
		if !isLeaving(m) || !strings.Contains(message, fmt.Sprintf("only node %d holds", m.settings.ID)) {
			continue
		}
		for _, snapshot := range m.instance.node.ShardStats.Snapshots.List() {
			retainedShards := collectHeldShards(remaining, snapshot.Timestamp)
			hasLastCopy := slices.ContainsFunc(snapshot.Shards, func(shard uint32) bool { return !retainedShards[shard] })
			if hasLastCopy && len(collectHeldShards(members, snapshot.Timestamp)) == s.scenario.deployment.ShardCount {
				timestamps = append(timestamps, snapshot.Timestamp)
			}
		}
	}
	return timestamps
}

// collectHeldShards returns the set of shards whose state at timestamp one of machines has.
func collectHeldShards(machines []*machine, timestamp uint64) map[uint32]bool {
	shards := map[uint32]bool{}
	for _, m := range machines {
		for _, snapshot := range m.instance.node.ShardStats.Snapshots.List() {
			if snapshot.Timestamp != timestamp {
				continue
			}
			for _, shard := range snapshot.Shards {
				shards[shard] = true
			}
		}
	}
	return shards
}

// releasePins releases the pins of m that have one of timestamps.
func (m *machine) releasePins(timestamps []uint64) {
	for index, worker := range m.instance.node.Workers {
		m.instance.loops[actor.FirstWorker+actor.ID(index)].Post(func() {
			for _, record := range worker.ListPins() {
				if slices.Contains(timestamps, record.Timestamp) {
					worker.ReleasePins([]uint64{record.Id})
				}
			}
		})
	}
}
