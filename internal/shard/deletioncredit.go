package shard

// Below min_free_disk only deletes are accepted. Each takes space in the log, and then in a table and a key list, before a
// merge frees anything. So a node's deltas stay within a share of its free space. See journal/bugs/bulk-delete-fills-disk.md.
const deletionSpaceDivisor = 4

// deletionCredit is the size of the deletes that a worker's leaders may accept until the next measurement.
type deletionCredit struct {
	// remainingBytes is this worker's share of spareBytes, less what it has accepted. Only its last delete can exceed that share.
	remainingBytes, spareBytes int
}

// newDeletionCredit takes the free space and the deltas of a node with workerCount workers.
func newDeletionCredit(freeBytes uint64, deltaBytes, workerCount int) deletionCredit {
	spareBytes := int(freeBytes/deletionSpaceDivisor) - deltaBytes
	return deletionCredit{remainingBytes: spareBytes / max(workerCount, 1), spareBytes: spareBytes}
}

func (credit *deletionCredit) isExhausted() bool { return credit.remainingBytes <= 0 }

// tryCharge reports whether deletes of byteCount bytes are accepted.
func (credit *deletionCredit) tryCharge(byteCount int) bool {
	if credit.isExhausted() || byteCount > credit.spareBytes {
		return false
	}
	credit.remainingBytes -= byteCount
	return true
}
