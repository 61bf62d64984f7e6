package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// WriteScope is the set of keys that a caller may write. It must not be able to hold up the writers of any other key.
type WriteScope interface {
	CanWrite(key []byte) bool
	// CanWriteRange takes an empty end for no upper bound.
	CanWriteRange(start, end []byte) bool
}

// isReadOnlyKey reports whether key is a system key that the call cannot write, or outside its scope.
func (p planner) isReadOnlyKey(key []byte) bool {
	return !p.IsInternal && kv.IsSystemKey(key) && !kv.IsJobKey(key) || p.scope != nil && !p.scope.CanWrite(key)
}

// isReadOnlyRange reports whether the call cannot delete bounds. Other ranges end before the system keys.
func (p planner) isReadOnlyRange(bounds *pb.KeyRange) bool {
	return !p.IsInternal && kv.IsSystemKey(bounds.GetStart()) || p.scope != nil && !p.scope.CanWriteRange(bounds.GetStart(), bounds.GetEnd())
}

// hasReadOnlyReads reports whether the prepares of request take shared locks on keys that the call cannot write.
func (p planner) hasReadOnlyReads(request *pb.CommitRequest) bool {
	return slices.ContainsFunc(request.ReadKeys, p.isReadOnlyKey) || slices.ContainsFunc(request.ReadRanges, p.isReadOnlyRange) ||
		slices.ContainsFunc(request.Conditions, func(condition *pb.Condition) bool { return p.isReadOnlyKey(condition.GetKey()) })
}
