package shard

import (
	"cmp"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// isRequestFromNonMember reports whether message asks for commits on behalf of a site that is not attached.
// A node that has just joined the standby repeats its request until the state lists it.
func (s *siteView) isRequestFromNonMember(from kv.NodeID, message wire.Message) bool {
	if s.SiteState == nil {
		return false
	}
	switch request := message.(type) {
	case *wire.StreamAck:
		return s.FindMember(cmp.Or(request.Subscriber, uint32(from))) == nil
	case *wire.DiffRequest:
		// A request within the site has no timeline. Its Raft group's membership can be ahead of the state.
		return request.Timeline != 0 && s.FindMember(uint32(from)) == nil
	case *wire.FetchChanges, *wire.FetchLost:
		// A site that has never been attached has no cut, so it serves no feed and collects nothing.
		return s.IsReplaced(from)
	default:
		return false
	}
}
