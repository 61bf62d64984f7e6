package backup

import "testing"

func TestCopyCountIsBoundedByMemory(t *testing.T) {
	for _, test := range []struct {
		requestedCount int
		memoryBytes    int64
		expectedCount  int
	}{
		{maxCopyCount, 64 << 30, maxCopyCount},
		{maxCopyCount, 2 << 30, 4},
		{maxCopyCount, 256 << 20, 1},
		// The continuous backup requests no count.
		{0, 64 << 30, concurrentFileCount},
		{0, 1 << 30, 2},
	} {
		if actual := (Source{CopyCount: test.requestedCount}).selectCopyCount(test.memoryBytes); actual != test.expectedCount {
			t.Errorf("%+v: the copy count is %d", test, actual)
		}
	}
}
