package heap

import "testing"

func TestTargetFollowsAllocationRateWithinBudget(t *testing.T) {
	const mebibyte = 1 << 20
	s, current := sizer{budgetBytes: 4096 * mebibyte}, usage{}
	for _, step := range []struct {
		name                                     string
		liveMiB, mibPerInterval, lowMiB, highMiB int64
	}{
		{"idle", 10, 0, 42, 42},
		{"busy", 1000, 20, 1390, 1400},
		{"at the budget", 1000, 200, 4096, 4096},
		{"live data over the budget", 8000, 20, 10_000, 10_000},
		{"idle again", 10, 0, 42, 42},
	} {
		for range 12_000 {
			current.liveBytes, current.allocatedBytes = step.liveMiB*mebibyte, current.allocatedBytes+step.mibPerInterval*mebibyte
			s.update(current)
		}
		if target := s.targetBytes / mebibyte; target < step.lowMiB || target > step.highMiB {
			t.Errorf("%s: target is %d MiB, expected %d to %d", step.name, target, step.lowMiB, step.highMiB)
		}
	}
}
