package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/jsonfield"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxPeriodDays is 100 years. Unix nanoseconds cover 292.
const maxPeriodDays = 36_600

// ListPolicies returns the policies in ascending order of their prefixes.
func (c *Catalog) ListPolicies() []*pb.Policy {
	if c == nil {
		return nil
	}
	return c.Stored.Policies
}

// NeedsAges reports whether a policy depends on the ages of rows.
func (c *Catalog) NeedsAges() bool { return slices.ContainsFunc(c.ListPolicies(), needsAges) }

func needsAges(policy *pb.Policy) bool { return policy.TtlMs != 0 || policy.ImmutableMs != 0 }

// NeedsTrustedTime reports whether a TTL counts from a JSON time.
func (c *Catalog) NeedsTrustedTime() bool {
	return slices.ContainsFunc(c.ListPolicies(), func(policy *pb.Policy) bool { return policy.TtlField != "" })
}

// StartsTrustedTime reports whether update declares the only TTL from a JSON time in stored. No row has depended
// on the site's clocks until then, so the declaration confirms them.
func StartsTrustedTime(stored *wire.Catalog, update *pb.Policy) bool {
	return update.TtlField != "" && !(&Catalog{Stored: stored}).NeedsTrustedTime()
}

func validateRetention(policy *pb.Policy) error {
	if longest := max(policy.TtlMs, policy.ImmutableMs); longest > maxPeriodDays*uint64(24*time.Hour/time.Millisecond) {
		return fmt.Errorf("the policy has a period of %d ms, and the limit is %d days", longest, maxPeriodDays)
	}
	if policy.TtlField == "" {
		return nil
	}
	if policy.TtlMs == 0 {
		return errors.New("the policy has ttl_field without ttl_ms (--ttl), which is the time from that field to the row's deletion")
	}
	_, err := jsonfield.ParsePath(policy.TtlField)
	return err
}

// RemoveSettings clears the named fields in the policy of exactly prefix, and returns a policy with their former values.
// ttl_ms includes ttl_field. A policy without settings is removed.
func RemoveSettings(stored *wire.Catalog, prefix []byte, names []string) (*pb.Policy, error) {
	previous, err := RemovePolicy(stored, prefix)
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, "ttl_ms") && previous.TtlField != "" {
		names = append(slices.Clone(names), "ttl_field")
	}
	kept, removed := previous.CloneVT(), &pb.Policy{Prefix: prefix}
	for _, name := range names {
		if !slices.Contains(listSettings(previous), protoreflect.Name(name)) {
			return nil, fmt.Errorf("the policy of the prefix %.80q does not set %.80s", prefix, name)
		}
		field := previous.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))
		removed.ProtoReflect().Set(field, previous.ProtoReflect().Get(field))
		kept.ProtoReflect().Clear(field)
	}
	if len(listSettings(kept)) > 0 {
		_, err = SetPolicy(stored, kept)
	}
	return removed, err
}

// CheckRetentionChange returns an error if next can let a row be deleted or changed earlier than previous,
// unless isConfirmed is set. A first TTL needs no confirmation.
func CheckRetentionChange(previous *Catalog, next *wire.Catalog, isConfirmed bool) error {
	for _, old := range previous.ListPolicies() {
		var changes []string
		policy := FindPolicy(next, old.Prefix)
		if policy.GetImmutableMs() < old.ImmutableMs {
			changes = append(changes, fmt.Sprintf("its immutable period from %s to %s", FormatPeriod(old.ImmutableMs), FormatPeriod(policy.GetImmutableMs())))
		}
		switch {
		case old.TtlMs == 0 || policy.GetTtlMs() == 0:
		case policy.TtlField != old.TtlField:
			changes = append(changes, fmt.Sprintf("the start of its TTL from %s to %s", describeTTLStart(old), describeTTLStart(policy)))
		case policy.TtlMs < old.TtlMs:
			changes = append(changes, fmt.Sprintf("its TTL from %s to %s", FormatPeriod(old.TtlMs), FormatPeriod(policy.TtlMs)))
		}
		if len(changes) > 0 && !isConfirmed {
			return fmt.Errorf("rows under the prefix %.80q could be lost earlier, because this changes %s; confirm that with --confirm-shortening (confirm_shortening)",
				old.Prefix, strings.Join(changes, ", and "))
		}
	}
	return nil
}

func describeTTLStart(policy *pb.Policy) string {
	if policy.TtlField == "" {
		return "the last write"
	}
	return fmt.Sprintf("the field %q", policy.TtlField)
}

// FormatPeriod returns a count of milliseconds in the largest unit up to days that divides it, as in "45d".
func FormatPeriod(milliseconds uint64) string {
	for _, unit := range []struct {
		suffix string
		length time.Duration
	}{{"d", 24 * time.Hour}, {"h", time.Hour}, {"m", time.Minute}, {"s", time.Second}} {
		if length := uint64(unit.length.Milliseconds()); milliseconds%length == 0 {
			return fmt.Sprint(milliseconds/length, unit.suffix)
		}
	}
	return fmt.Sprint(milliseconds, "ms")
}
