package shard

import "testing"

func TestBacklogWindowsStayWithinBudget(t *testing.T) {
	for name, test := range map[string]struct{ borrowedBytes, usedBytes, expectedBytes int }{
		"all shards are empty":                {0, 0, 200},
		"one shard has borrowed":              {200, 300, 50},
		"one shard has borrowed everything":   {400, 500, 0},
		"others have exceeded the loan limit": {900, 30, 70},
	} {
		b := budgets{backlogBytes: 800, replicaCount: 4, borrowedBacklogBytes: test.borrowedBytes}
		if windowBytes := b.computeBacklogWindow(test.usedBytes); windowBytes != test.expectedBytes {
			t.Errorf("%s: the window has %d bytes, expected %d", name, windowBytes, test.expectedBytes)
		}
	}
}
