package gateway

// The commit timestamp is the highest vote, so one vote above a fresh epoch
// satisfies T1. A cross-shard commit without reads therefore sends most prepares
// at once, and only the late ones after the fetch. If those go to this node, the
// fetch overlaps the others' round trip. A participant with a condition or a bound
// is always late, because its refusal is a read. One that finds that an Add overflows
// or has no integer fetches an epoch by itself.
//
// Several gateways may have the same request, and a shard votes on the first prepare
// that it gets. The late participants must therefore follow from the request alone.

// canPrepareEarly reports whether call may start at the newest known epoch.
func (commit *commitOperation) canPrepareEarly(s *services, call *Call) bool {
	t := &commit.transaction
	return len(t.participants) > 1 && call.readPoint.GetTimestamp() == 0 && commit.hasID && t.id.Epoch() <= s.epochs.newest && s.epochs.isHealthy()
}
