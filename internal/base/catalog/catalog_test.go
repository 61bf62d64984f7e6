package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newDurablePolicy(prefix string) *pb.Policy {
	return &pb.Policy{Prefix: []byte(prefix), Durability: pb.Durability_DURABILITY_STANDBY}
}

func decodePolicies(t *testing.T, policies ...*pb.Policy) *Catalog {
	t.Helper()
	value, _ := (&wire.Catalog{Version: 1, Policies: policies}).MarshalVT()
	decoded, err := Decode(value)
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestFindMergesNestedPolicies(t *testing.T) {
	c := decodePolicies(t, newDurablePolicy("a"), &pb.Policy{Prefix: []byte("a/b"), TtlMs: 1000},
		&pb.Policy{Prefix: []byte("a/b/c"), HistoryMs: 2000}, &pb.Policy{Prefix: []byte("c"), TtlMs: 3000}, newDurablePolicy("\xff"))
	for key, expected := range map[string]string{
		"0": "none", "a": "true 0s 0s", "a/a": "true 0s 0s", "a/b": "true 1s 0s", "a/b/c/d": "true 1s 2s", "a/b/d": "true 1s 0s",
		"a/c": "true 0s 0s", "b": "none", "cc": "false 3s 0s", "d": "none", "\xff\x01": "true 0s 0s", kv.SystemKeyPrefix + "job/": "none",
	} {
		actual := "none"
		if rules := c.Find([]byte(key)); rules != nil {
			actual = fmt.Sprint(rules.Durability == pb.Durability_DURABILITY_STANDBY, rules.TTL, rules.History.Round(time.Second))
		}
		if isCovered := c.GetDurablePrefixes().Covers([]byte(key)); actual != expected || isCovered != strings.HasPrefix(expected, "true") {
			t.Errorf("key %q has the rules %q and is covered: %t, expected %q", key, actual, isCovered, expected)
		}
	}
}

func TestIntersectClipsRangeToPrefixes(t *testing.T) {
	for _, test := range []struct{ prefixes, start, end, expected string }{
		{"b,d", "", "", `[{"b" "c"} {"d" "e"}]`},
		{"b,d", "bb", "dd", `[{"bb" "c"} {"d" "dd"}]`},
		{"b,d", "c", "d", `[]`},
		{"", "x", "", `[{"x" "\xff\xff"}]`},
		{"", kv.SystemKeyPrefix + "lost/", "", `[]`},
	} {
		set := PrefixSet(bytes.Split([]byte(test.prefixes), []byte(",")))
		if actual := fmt.Sprintf("%q", set.Intersect(kv.Range{Start: []byte(test.start), End: []byte(test.end)})); actual != test.expected {
			t.Errorf("%+v: the intersection is %s", test, actual)
		}
	}
}

func TestSetPolicyRefusesInvalidPolicies(t *testing.T) {
	stored := &wire.Catalog{Policies: []*pb.Policy{newDurablePolicy("invoice/")}}
	for expected, policy := range map[string]*pb.Policy{
		"no setting":               {Prefix: []byte("a")},
		"reserved key range":       newDurablePolicy(kv.SystemKeyPrefix),
		"the limit is 4096":        newDurablePolicy(strings.Repeat("a", kv.MaxKeyBytes+1)),
		`"inv" overlaps`:           newDurablePolicy("inv"),
		`"invoice/2027/" overlaps`: newDurablePolicy("invoice/2027/"),
		"is DURABILITY_PRIMARY":    {Prefix: []byte("a"), Durability: pb.Durability_DURABILITY_PRIMARY},
	} {
		if _, err := SetPolicy(stored, policy); err == nil || !strings.Contains(err.Error(), expected) || len(stored.Policies) != 1 {
			t.Errorf("SetPolicy returned %v and left %v, expected an error with %q", err, stored, expected)
		}
	}
}

func TestPoliciesStaySortedAndUnique(t *testing.T) {
	stored := &wire.Catalog{}
	for _, prefix := range []string{"c", "a", "b", "a"} {
		if _, err := SetPolicy(stored, newDurablePolicy(prefix)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := RemovePolicy(stored, []byte("b")); err != nil {
		t.Fatal(err)
	}
	if actual := fmt.Sprintf("%s", decodePolicies(t, stored.Policies...).GetDurablePrefixes()); actual != "[a c]" {
		t.Errorf("the prefixes are %s, expected [a c]", actual)
	}
	if _, err := RemovePolicy(stored, []byte("b")); err == nil {
		t.Error("RemovePolicy accepted a prefix without a policy")
	}
}

func TestChangeOfPrefixWithHashTagHasRangeOnEveryShard(t *testing.T) {
	request, err := NewChangeRequest(&wire.Catalog{}, []byte("event/{7}/"), &pb.ReadPoint{Timestamp: 1 << 20}, 8, 1)
	if err != nil || !slices.ContainsFunc(request.ReadRanges, func(keyRange *pb.KeyRange) bool {
		_, isOneShard := kv.ShardOfRange(kv.Range{Start: keyRange.Start, End: keyRange.End}, 8)
		return !isOneShard
	}) {
		t.Errorf("NewChangeRequest returned %v and %v, expected a range that spans all shards", request, err)
	}
}

func TestChangeWritesOneRowPerShardWithinTheLimit(t *testing.T) {
	const shardCount = 5
	point := &pb.ReadPoint{Timestamp: 1 << 20}
	request, err := NewChangeRequest(&wire.Catalog{}, []byte("a"), point, shardCount, 1)
	if err != nil || len(request.Mutations) != shardCount {
		t.Fatalf("NewChangeRequest returned %v and %v", request, err)
	}
	for index, mutation := range request.Mutations {
		if shard := kv.ShardOfKey(mutation.Key, shardCount); int(shard) != index {
			t.Errorf("mutation %d is on shard %d", index, shard)
		}
	}
	oversized := &wire.Catalog{Policies: []*pb.Policy{newDurablePolicy(strings.Repeat("a", MaxBytes))}}
	if _, err := NewChangeRequest(oversized, nil, point, shardCount, 1); err == nil {
		t.Error("NewChangeRequest accepted a catalog above MaxBytes")
	}
}
