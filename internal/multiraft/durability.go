package multiraft

// LastIndex returns the index of the newest entry, which may not be durable yet.
func (r *Replica) LastIndex() uint64 { return r.last.Index }

// HasAcceptedEntry reports whether the replica is in term, and has synced that term's entry
// at index. An entry for which this has held on a majority of the voters is committed.
// If a write of that entry is under way, a Flush follows it.
func (r *Replica) HasAcceptedEntry(term, index uint64) bool {
	r.watchTail()
	entryTerm, err := r.log.Term(index)
	return err == nil && entryTerm == term && r.Term() == term && r.MayAnswer()
}
