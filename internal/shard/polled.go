package shard

import "slices"

// polledReplicas lists the replicas whose work waits for the log, for a peer or for a deadline. A worker's
// Flush checks only those, so its cost does not grow with the number of shards. The zero value is empty.
type polledReplicas struct{ replicas []*replica }

func (p *polledReplicas) add(r *replica) {
	if !r.isPolled && r.hasPolledWork() {
		r.isPolled, p.replicas = true, append(p.replicas, r)
	}
}

func (p *polledReplicas) removeFinished() {
	p.replicas = slices.DeleteFunc(p.replicas, func(r *replica) bool {
		r.isPolled = !r.isClosed && r.hasPolledWork()
		return !r.isPolled
	})
}

// hasPolledWork reports whether r has held relays, unproposed records or requests that await a confirmation.
func (r *replica) hasPolledWork() bool {
	return len(r.relays) > 0 || r.leader != nil && r.leader.entry.Len() > 0 || r.primary != nil && len(r.primary.confirmations.reads) > 0 ||
		r.standby != nil && len(r.standby.unconfirmedFetches) > 0
}
