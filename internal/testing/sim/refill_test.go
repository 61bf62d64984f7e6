package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// waitForMessage returns when the network is given a message that matches selects.
func (s *simulation) waitForMessage(p *process, description string, matches func(wire.Message) bool) {
	isSeen := false
	defer s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		isSeen = isSeen || matches(message)
		return false
	})()
	for deadline := s.now + recoveryTimeout; !isSeen; p.sleep(time.Millisecond) {
		if s.now >= deadline {
			s.fail("refill", "timeout after %v: %s", recoveryTimeout, description)
			return
		}
	}
}

func (s *simulation) waitForInstallation(p *process) {
	s.waitForMessage(p, "the standby installs a round of refills", func(message wire.Message) bool {
		update, isUpdate := message.(*wire.SiteUpdate)
		return isUpdate && update.Progress.GetRefillsStaged() && update.Progress.RefillTimestamp != 0
	})
}

// restartAfter crashes machines, and starts them after downtime.
func restartAfter(p *process, downtime time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.crash(true)
	}
	p.sleep(downtime)
	for _, m := range machines {
		m.start()
	}
}

func TestCrashDuringInstallationOfRefillLeavesCut(t *testing.T) {
	for _, shape := range []siteShape{{2, 1}, {3, 3}} {
		for _, crashCount := range []int{1, 2} {
			for _, delay := range []time.Duration{0, 30 * time.Millisecond, 80 * time.Millisecond} {
				t.Run(fmt.Sprint(shape, crashCount, delay), func(t *testing.T) {
					runOnDeployments(t, 1, shape, func(s *simulation, p *process) {
						s.forceRefill(p)
						s.waitForInstallation(p)
						defer s.dropMessages(isBetweenSites)()
						p.sleep(delay)
						restartAfter(p, 2*time.Second, s.listMachines(west)[:crashCount]...)
						p.sleep(8 * time.Second)
						s.promoteWithoutLink(p)
					})
				})
			}
		}
	}
}

func TestRestartOfPrimaryDuringRefillLeavesCut(t *testing.T) {
	runOnDeployments(t, 2, siteShape{2, 1}, func(s *simulation, p *process) {
		// Shard 0 gets its rows after the primary has checkpointed past the round and has lost its pins.
		allowRows := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			request, isRequest := message.(*wire.DiffRequest)
			return isRequest && request.Shard == 0 && request.Timeline != 0
		})
		s.forceRefill(p)
		p.sleep(3 * time.Second)
		s.forceRefill(p)
		restartAfter(p, time.Second, s.listMachines(east)...)
		p.sleep(2 * time.Second)
		allowRows()
		s.waitForInstallation(p)
		defer s.dropMessages(isBetweenSites)()
		p.sleep(2 * time.Second)
		s.promoteWithoutLink(p)
	})
}
