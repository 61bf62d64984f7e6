package heap

import (
	"slices"
	"testing"
)

func TestOnlyABusyHeapIsPrefaultedAndOnlyWithinItsBudget(t *testing.T) {
	for _, test := range []struct{ garbageMiB, goalMiB, expectedMiB int64 }{{1, 100, 0}, {200, 500, 600}, {2000, 1000, 1256}, {2000, 3500, 3584}} {
		s := sizer{budgetBytes: 4096 * mebibyte, garbageBytes: test.garbageMiB * mebibyte}
		if plan := s.planResidence(usage{goalBytes: test.goalMiB * mebibyte}); plan.requiredBytes != test.expectedMiB*mebibyte {
			t.Errorf("%+v: %d MiB are required", test, plan.requiredBytes/mebibyte)
		}
	}
}

func TestPagesArePopulatedAgainOnlyAfterTheirReturn(t *testing.T) {
	p := newPrefaulter([]uintptr{100 * mebibyte, 200 * mebibyte})
	for _, step := range []struct {
		retainedMiB, requiredMiB int64
		expectedMiB              []uintptr
	}{
		{0, 14, []uintptr{100, 102, 104, 106, 108, 110, 112}},
		{14, 18, []uintptr{114, 200}},
		{18, 18, nil},
		{12, 16, []uintptr{112, 114}},
		{16, 1000, []uintptr{200, 202, 204, 206, 208, 210, 212, 214}},
	} {
		var populatedMiB []uintptr
		p.applyPlan(residence{step.retainedMiB * mebibyte, step.requiredMiB * mebibyte}, func(address, _ uintptr) {
			populatedMiB = append(populatedMiB, address/mebibyte)
		})
		if !slices.Equal(populatedMiB, step.expectedMiB) {
			t.Errorf("%+v: populated the pages at %v MiB", step, populatedMiB)
		}
	}
}
