package shard

import "testing"

func TestDeletionCreditBoundsABurst(t *testing.T) {
	credit, acceptedCount := newDeletionCredit(deletionSpaceDivisor*1000, 400, 2), 0
	for credit.tryCharge(100) {
		acceptedCount++
	}
	requireEqual(t, "accepted deletes", acceptedCount, 3)
}
