package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func searchPolicies(stored *wire.Catalog, prefix []byte) (index int, found bool) {
	return slices.BinarySearchFunc(stored.Policies, prefix, func(policy *pb.Policy, prefix []byte) int { return bytes.Compare(policy.Prefix, prefix) })
}

// FindPolicy returns the policy of exactly prefix, or nil.
func FindPolicy(stored *wire.Catalog, prefix []byte) *pb.Policy {
	if index, found := searchPolicies(stored, prefix); found {
		return stored.Policies[index]
	}
	return nil
}

// SetPolicy adds the settings of update to the policy of its prefix, and returns that policy. After an error, stored is unchanged.
func SetPolicy(stored *wire.Catalog, update *pb.Policy) (*pb.Policy, error) {
	if len(listSettings(update)) == 0 {
		return nil, errors.New("the policy has no setting")
	}
	index, found := searchPolicies(stored, update.Prefix)
	policy := &pb.Policy{}
	if found {
		policy = stored.Policies[index].CloneVT()
	}
	proto.Merge(policy, update)
	if err := errors.Join(Validate(policy), checkNesting(stored, policy)); err != nil {
		return nil, err
	}
	if found {
		stored.Policies[index] = policy
	} else {
		stored.Policies = slices.Insert(stored.Policies, index, policy)
	}
	return policy, nil
}

// RemovePolicy removes the policy of exactly prefix, and returns it.
func RemovePolicy(stored *wire.Catalog, prefix []byte) (*pb.Policy, error) {
	index, found := searchPolicies(stored, prefix)
	if !found {
		return nil, fmt.Errorf("the prefix %.80q has no policy", prefix)
	}
	removed := stored.Policies[index]
	stored.Policies = slices.Delete(stored.Policies, index, index+1)
	return removed, nil
}

// Validate returns an error unless this release can enforce policy.
func Validate(policy *pb.Policy) error {
	switch {
	case len(policy.Prefix) > kv.MaxKeyBytes:
		return fmt.Errorf("the prefix has %d bytes, and the limit is %d", len(policy.Prefix), kv.MaxKeyBytes)
	case kv.IsSystemKey(policy.Prefix):
		return fmt.Errorf("the prefix %.80q is in the reserved key range", policy.Prefix)
	case len(policy.ProtoReflect().GetUnknown()) > 0:
		return errors.New("the policy has a setting of a later release")
	case policy.Durability != pb.Durability_DURABILITY_UNSPECIFIED && policy.Durability != pb.Durability_DURABILITY_STANDBY:
		return fmt.Errorf("the policy's durability is %v, expected DURABILITY_STANDBY", policy.Durability)
	case policy.HistoryMs != 0:
		return errors.New("this release does not support history_ms")
	}
	return validateRetention(policy)
}

// checkNesting keeps every setting of a key in one policy, so that no policy can weaken another.
func checkNesting(stored *wire.Catalog, policy *pb.Policy) error {
	for _, other := range stored.Policies {
		if bytes.HasPrefix(policy.Prefix, other.Prefix) == bytes.HasPrefix(other.Prefix, policy.Prefix) {
			// The prefixes are disjoint or equal.
			continue
		}
		for _, setting := range listSettings(policy) {
			if slices.Contains(listSettings(other), setting) {
				return fmt.Errorf("the prefix %.80q overlaps %.80q, whose policy sets %s too", policy.Prefix, other.Prefix, setting)
			}
		}
	}
	return nil
}

// listSettings returns the names of the fields that policy sets beside its prefix.
func listSettings(policy *pb.Policy) (names []protoreflect.Name) {
	policy.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if field.Name() != "prefix" {
			names = append(names, field.Name())
		}
		return true
	})
	slices.Sort(names)
	return names
}
