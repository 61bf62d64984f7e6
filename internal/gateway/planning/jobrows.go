package planning

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// checkJobRows keeps an application's rows out of the jobs' prefixes, where they would be taken for an unfinished
// job. Jobs run in clients with the role write, and each of their writes there depends on one of their rows.
func (p Planner) checkJobRows(request *pb.CommitRequest) *pb.Error {
	index := slices.IndexFunc(request.Mutations, func(mutation *pb.Mutation) bool {
		return mutation.GetKind() != pb.Mutation_DELETE && kv.IsJobKeyOfAnyRelease(mutation.GetKey())
	})
	if index < 0 || p.IsInternal || slices.ContainsFunc(request.ReadKeys, kv.IsJobKeyOfAnyRelease) ||
		slices.ContainsFunc(request.Conditions, func(condition *pb.Condition) bool { return kv.IsJobKeyOfAnyRelease(condition.GetKey()) }) {
		return nil
	}
	return newKeyError(pb.Error_PERMISSION_DENIED, request.Mutations[index].Key,
		"keys that start with %q or %q are reserved", kv.SystemKeyPrefix, kv.FirstReleaseJobKeyPrefix)
}
