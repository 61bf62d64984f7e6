package sim

import (
	"testing"
	"time"
)

// requireUnpromotableTime checks the status of every running node of both sites.
func (o standbyOutage) requireUnpromotableTime(low, high time.Duration) {
	for _, m := range o.listBothSites() {
		if m.instance == nil {
			continue
		}
		if actual := time.Duration(m.getStatus().Standby.UnpromotableMs) * time.Millisecond; actual < low || actual > high {
			o.fail("status", "node %d reports the standby as not promotable for %v, expected %v to %v", m.settings.ID, actual, low, high)
		}
	}
}

func TestStatusReportsTimeWithoutPromotableStandby(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		const maxError = 2 * time.Second
		o.requireUnpromotableTime(0, 0)
		o.failed.crash(true)
		crashTime := o.now
		o.process.sleep(8 * time.Second)
		o.requireUnpromotableTime(o.now-crashTime-maxError, o.now-crashTime+maxError)

		// The restarted leader has the time only from the outage logs.
		leader := o.findControlLeader(west)
		leader.crash(true)
		o.process.sleep(3 * time.Second)
		for _, m := range o.listMachines(west) {
			if m.instance != nil && time.Duration(m.getStatus().Standby.UnpromotableMs)*time.Millisecond < o.now-crashTime-maxError {
				o.fail("status", "node %d without a control leader reports {%v}", m.settings.ID, m.getStatus().Standby)
			}
		}
		leader.start()
		o.process.sleep(5 * time.Second)
		o.requireUnpromotableTime(o.now-crashTime-maxError, o.now-crashTime+maxError)

		o.failed.start()
		o.waitForCatchUp()
		leader = o.findControlLeader(west)
		if o.process.sleep(2 * time.Second); o.findControlLeader(west) != leader {
			// The leadership has returned to the started node, and no promotion starts before its first reports.
			o.process.sleep(time.Second)
		}
		o.requireUnpromotableTime(0, 0)
	})
}
