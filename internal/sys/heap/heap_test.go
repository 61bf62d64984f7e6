package heap

import "testing"

const mebibyte = 1 << 20

func TestTargetFollowsAllocationRateWithinBudget(t *testing.T) {
	s, current := sizer{budgetBytes: 4096 * mebibyte}, usage{}
	for _, step := range []struct {
		name                                     string
		liveMiB, mibPerInterval, lowMiB, highMiB int64
	}{
		{"idle", 10, 0, 42, 42},
		{"busy", 1000, 20, 1790, 1800},
		{"at the budget", 1000, 200, 3584, 3584},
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

func TestAccountLimitKeepsProcessWithinBudget(t *testing.T) {
	const budgetBytes, overheadBytes = 768 * mebibyte, 180 * mebibyte
	s, current := sizer{budgetBytes: budgetBytes}, usage{overheadBytes: overheadBytes}
	var limitBytes int64
	for _, unaccountedMiB := range []int64{20, 250, 20} {
		// The account uses all that it may, and the process allocates as fast as it can.
		for range 1000 {
			current.liveBytes = limitBytes + unaccountedMiB*mebibyte
			current.collectionCount++
			current.allocatedBytes += 200 * mebibyte
			limitBytes = s.updateAccountLimit(current, limitBytes)
			s.update(current)
		}
		// The runtime keeps free pages of a tenth of the heap.
		if residentBytes := s.targetBytes*11/10 + overheadBytes; residentBytes > budgetBytes || current.liveBytes < budgetBytes/2 {
			t.Errorf("with %d MiB outside the account, %d MiB are live and %d MiB resident; the budget is %d MiB",
				unaccountedMiB, current.liveBytes/mebibyte, residentBytes/mebibyte, budgetBytes/mebibyte)
		}
	}
}
