// Package access checks that a request stays within its caller's key prefixes.
//
// It refuses every operation and mutation kind for which it has no rule. A request is refused whole and
// never filtered, so a permitted one has the same result for every caller. A refusal depends only
// on the request, and names no key that the caller has not sent.
package access

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// permission is what a request needs for a key.
type permission string

const (
	readPermission  permission = "read"
	writePermission permission = "write"
)

// checker applies the rules for one identity.
type checker struct{ *security.Identity }

// CheckRequest returns a PERMISSION_DENIED error unless identity's scope covers request.
func CheckRequest(identity *security.Identity, request *pb.Request) *pb.Error {
	if !identity.Scope.IsRestricted() {
		return nil
	}
	// The gateway refuses a request with several operations, so one with a rule cannot carry one without.
	hasRule := request.Get != nil || request.Scan != nil || request.Commit != nil || request.Resolve != nil ||
		request.Begin != nil || request.PinSnapshot != nil || request.GetTopology != nil
	c := checker{identity}
	if !hasRule {
		return RefuseOperation(identity, "this operation")
	}
	return cmp.Or(c.checkGet(request.Get), c.checkScan(request.Scan), c.checkCommit(request.Commit), c.checkCommit(request.Resolve.GetRequest()))
}

// CheckWatch is CheckRequest for a change feed.
func CheckWatch(identity *security.Identity, request *pb.WatchRequest) *pb.Error {
	if identity.Scope.IsRestricted() && request.IncludeSystemKeys {
		return RefuseOperation(identity, "include_system_keys")
	}
	if !identity.Scope.CanRead(request.Prefix) {
		return checker{identity}.newRefusal("has no read prefix that covers the feed's prefix %.80q", request.Prefix)
	}
	return nil
}

// CheckLostTransactions returns a PERMISSION_DENIED error unless identity may read every key of entries.
// Omitting an entry would report a lost transaction as kept, and omitting a mutation would show a part of one.
func CheckLostTransactions(identity *security.Identity, entries []*pb.LostTransaction) *pb.Error {
	isUnreadable := func(mutation *pb.Mutation) bool { return !identity.Scope.CanRead(mutation.Key) }
	for _, entry := range entries {
		if slices.ContainsFunc(entry.Mutations, isUnreadable) {
			return checker{identity}.newRefusal("has no read prefix for a key of the lost transaction %x", entry.TransactionId)
		}
	}
	return nil
}

// RefuseOperation returns the error for an operation that no identity with prefixes may use.
func RefuseOperation(identity *security.Identity, operation string) *pb.Error {
	return checker{identity}.newRefusal("is restricted to key prefixes, and %s needs credentials for all keys", operation)
}

func (c checker) newRefusal(format string, arguments ...any) *pb.Error {
	return &pb.Error{Code: pb.Error_PERMISSION_DENIED, Message: fmt.Sprintf("%q ", c.Name) + fmt.Sprintf(format, arguments...)}
}

// checkGet accepts a lock request for any readable key, because a client locks what a transaction has read once it has
// conflicted, and merges the ranges. The gateway locks only what the caller may write.
func (c checker) checkGet(request *pb.GetRequest) *pb.Error {
	if request == nil {
		return nil
	}
	for _, keyRange := range request.LockRanges {
		if !c.Scope.CanRead(keyRange.GetStart()) {
			return c.checkRanges(readPermission, keyRange)
		}
	}
	return c.checkKeys(readPermission, request.Keys...)
}

func (c checker) checkScan(request *pb.ScanRequest) *pb.Error {
	if request == nil {
		return nil
	}
	return c.checkRanges(readPermission, request.Range)
}

func (c checker) checkCommit(request *pb.CommitRequest) *pb.Error {
	for _, mutation := range request.GetMutations() {
		if failure := c.checkMutation(mutation); failure != nil {
			return failure
		}
	}
	for _, condition := range request.GetConditions() {
		if failure := c.checkKeys(readPermission, condition.GetKey()); failure != nil {
			return failure
		}
	}
	return cmp.Or(c.checkKeys(readPermission, request.GetReadKeys()...), c.checkRanges(readPermission, request.GetReadRanges()...))
}

func (c checker) checkMutation(mutation *pb.Mutation) *pb.Error {
	switch kind := mutation.GetKind(); kind {
	case pb.Mutation_PUT, pb.Mutation_DELETE, pb.Mutation_ADD:
		return c.checkKeys(writePermission, mutation.Key)
	case pb.Mutation_DELETE_RANGE:
		return c.checkRanges(writePermission, mutation.Range)
	default:
		return RefuseOperation(c.Identity, "mutation kind "+kind.String())
	}
}

func (c checker) checkKeys(required permission, keys ...[]byte) *pb.Error {
	for _, key := range keys {
		if c.Scope.CanWrite(key) || required == readPermission && c.Scope.CanRead(key) {
			continue
		}
		if kv.IsJobKeyOfAnyRelease(key) {
			return RefuseOperation(c.Identity, "a job")
		}
		failure := c.newRefusal("has no %s prefix that covers the key %.80q", required, key)
		failure.Key = slices.Clone(key[:min(len(key), kv.MaxKeyBytes)])
		return failure
	}
	return nil
}

func (c checker) checkRanges(required permission, ranges ...*pb.KeyRange) *pb.Error {
	for _, keyRange := range ranges {
		start, end := keyRange.GetStart(), keyRange.GetEnd()
		if c.Scope.CanWriteRange(start, end) || required == readPermission && c.Scope.CanReadRange(start, end) {
			continue
		}
		if kv.IsJobKeyOfAnyRelease(start) {
			return RefuseOperation(c.Identity, "a job")
		}
		return c.newRefusal("has no %s prefix that covers the range from %.80q to %.80q", required, start, end)
	}
	return nil
}
