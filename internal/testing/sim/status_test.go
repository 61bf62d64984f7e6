package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// While the cut does not advance, the primary's shards pause their close records at different timestamps.
func TestStatusNamesCauseOfLongOutage(t *testing.T) {
	const detectionTime, outageTime = 2 * time.Second, 20 * time.Second
	isSentAcrossFrom := func(site string) func(from, to *machine, message wire.Message) bool {
		return func(from, to *machine, message wire.Message) bool {
			return from.settings.Site == site && isBetweenSites(from, to, message)
		}
	}
	isBatchOfShard1 := func(_, _ *machine, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		return isBatch && batch.Shard == 1
	}
	for name, test := range map[string]struct {
		matches        func(from, to *machine, message wire.Message) bool
		expectedCauses map[string]string
	}{
		"link to standby": {isSentAcrossFrom(east), map[string]string{east: `the link to site "west" is silent`, west: `the link from site "east" has been silent`}},
		"link to primary": {isSentAcrossFrom(west), map[string]string{east: `the link from site "west" has been silent`, west: `the link to site "east" is silent`}},
		"one stream":      {isBatchOfShard1, map[string]string{east: `shard 1 of site "west"`, west: `shard 1 of site "west"`}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnDeployments(t, 1, siteShape{1, 1}, func(s *simulation, p *process) {
				defer s.dropMessages(test.matches)()
				endTime := s.now + outageTime
				for p.sleep(detectionTime); s.now < endTime; p.sleep(pollInterval) {
					for _, site := range []string{east, west} {
						if cause := s.listMachines(site)[0].getStatus().Standby.PinningCause; !strings.Contains(cause, test.expectedCauses[site]) {
							s.fail("status", "site %s names the cause %q, expected %q", site, cause, test.expectedCauses[site])
						}
						if isSilent := hasFinding(s.listMachines(site)[0], "link_silent"); isSilent != strings.HasPrefix(name, "link") {
							s.fail("status", "site %s reports a silent link: %t", site, isSilent)
						}
					}
				}
			})
		})
	}
}

func hasFinding(m *machine, kind string) bool {
	return slices.ContainsFunc(health.CheckSite(m.getStatus()), func(finding health.Finding) bool { return finding.Name == kind })
}

func TestEveryNodeReportsLowDiskSpaceOfItsPeers(t *testing.T) {
	runOnDeployments(t, 1, siteShape{1, 1}, func(s *simulation, p *process) {
		for _, isLow := range []bool{true, false} {
			s.listMachines(east)[0].disk.Stats.LowSpace = isLow
			p.sleep(2 * time.Second)
			for _, m := range s.listMembers(east) {
				if hasFinding(m, "low_disk_space") != isLow {
					s.fail("status", "node %d has the status {%v}, and low disk space is %t", m.settings.ID, m.getStatus(), isLow)
				}
			}
		}
	})
}
