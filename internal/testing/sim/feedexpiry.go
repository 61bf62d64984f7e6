package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// expiryMessage captures the shard of a HISTORY_EXPIRED, and the nodes that have not answered.
var expiryMessage = regexp.MustCompile(`history of shard (\d+)(?:.*unavailable nodes \[(.*)\])?`)

// recordMissingReplicas updates hasLogGap for the machines of the site of state.
func (s *simulation) recordMissingReplicas(state *wire.SiteState) {
	for _, m := range s.machines {
		for shard, group := range state.Shards {
			if m.settings.Site == state.Site && !slices.Contains(group.Nodes, uint32(m.settings.ID)) {
				m.hasLogGap[uint32(shard)] = true
			}
		}
	}
}

// checkExpiry fails the run if a reachable replica has the whole log of the shard for which server has reported failure.
func (s *simulation) checkExpiry(server *machine, failure *pb.Error) {
	match := expiryMessage.FindStringSubmatch(failure.Message)
	if match == nil {
		s.fail("F3 token", "node %d answered %v, which names no shard", server.settings.ID, failure)
	}
	shard, _ := strconv.ParseUint(match[1], 10, 32) // The pattern matches only digits.
	if s.hasWholeHistory() && !s.reportsPrimaryOutage(server, uint32(shard), match[2]) {
		s.fail("F3 token", "node %d answered %v, although the first primary has kept its whole log", server.settings.ID, failure)
	}
	if s.faults.historyLoss != nil {
		return
	}
	isHealed := s.faults.healTime != 0 && s.now-s.faults.healTime > 2*timing.FeedSourceTimeout
	for _, m := range s.machines {
		// After a fork, the other site's log has other commits than the serving site's history.
		if !m.retainsLog || m.hasLostDisk || m.hasLogGap[uint32(shard)] || m.settings.Site != server.settings.Site && s.faults.hasChangedRoles {
			continue
		}
		if isHealed || !slices.Contains(strings.Fields(match[2]), fmt.Sprint(m.settings.ID)) {
			s.fail("F3 token", "node %d answered %v, although node %d has kept that shard's whole log", server.settings.ID, failure, m.settings.ID)
		}
	}
}

// reportsPrimaryOutage reports whether server is in the other site than the first primary, and every node of that
// primary was still down when the feed last asked it. Each replica of shard must also be among unavailableNodes.
func (s *simulation) reportsPrimaryOutage(server *machine, shard uint32, unavailableNodes string) bool {
	return server.settings.Site != east && !slices.ContainsFunc(s.listMachines(east), func(m *machine) bool {
		// A node without a replica may have answered NO_REPLICA before the outage.
		isOmittedReplica := !m.hasLogGap[shard] && !slices.Contains(strings.Fields(unavailableNodes), fmt.Sprint(m.settings.ID))
		// The feed asks the silent nodes in turn.
		searchTime := min(time.Duration(len(s.listMachines(east)))*timing.FeedFetchTimeout, timing.FeedSourceTimeout)
		return isOmittedReplica || m.instance != nil && s.getClock()-m.instance.startTime >= searchTime
	})
}

// hasWholeHistory reports whether no replica of the first primary can have lost a log entry.
func (s *simulation) hasWholeHistory() bool {
	return !slices.ContainsFunc(s.listMachines(east), func(m *machine) bool { return !m.retainsLog }) && s.faults.historyLoss == nil &&
		s.counts["fault: disk loss"]+s.counts["fault: standby data loss"] == 0 && len(s.faults.hasChangedMembers) == 0 &&
		!slices.ContainsFunc(s.monitor.timelineOrder, func(t *timeline) bool { return s.faults.hasChangedRoles && t.wasLimitLifted }) &&
		(!s.faults.hasChangedRoles || !slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.retainsLog }))
}
