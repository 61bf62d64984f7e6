package sim

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"strconv"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// model is a multi-version table that transactions are applied to one at a time.
// It shares no code with the storage package.
type model struct {
	// versions ascend by timestamp.
	versions map[string][]rowVersion
	// sortedKeys is nil while it is out of date.
	sortedKeys []string
}

type rowVersion struct {
	timestamp kv.Timestamp
	exists    bool
	value     []byte
}

func (m *model) getVersion(key []byte, at kv.Timestamp) rowVersion {
	versions := m.versions[string(key)]
	count := sort.Search(len(versions), func(index int) bool { return versions[index].timestamp > at })
	if count == 0 {
		return rowVersion{}
	}
	return versions[count-1]
}

func (m *model) getLatest(key []byte) rowVersion { return m.getVersion(key, kv.MaxTimestamp) }

// listKeys returns the keys in keyRange that were ever written, in ascending order.
func (m *model) listKeys(keyRange kv.Range) []string {
	if m.sortedKeys == nil {
		m.sortedKeys = slices.Sorted(maps.Keys(m.versions))
	}
	first, _ := slices.BinarySearch(m.sortedKeys, string(keyRange.Start))
	end := first
	for end < len(m.sortedKeys) && keyRange.Contains([]byte(m.sortedKeys[end])) {
		end++
	}
	return m.sortedKeys[first:end]
}

func (m *model) getValue(key []byte, at kv.Timestamp) *pb.Value {
	if v := m.getVersion(key, at); v.exists {
		return &pb.Value{Found: true, Value: v.value, Version: uint64(v.timestamp)}
	}
	return &pb.Value{}
}

func (m *model) scanRows(keyRange kv.Range, at kv.Timestamp) (rows []*pb.Row) {
	for _, key := range m.listKeys(keyRange) {
		if v := m.getVersion([]byte(key), at); v.exists {
			rows = append(rows, &pb.Row{Key: []byte(key), Value: v.value, Version: uint64(v.timestamp)})
		}
	}
	return rows
}

func (v rowVersion) getInteger() int64 {
	integer, _ := strconv.ParseInt(string(v.value), 10, 64)
	return integer
}

// addKeys makes the keys of request known, so that later writes keep sortedKeys valid.
func (m *model) addKeys(request *pb.CommitRequest) {
	for _, mutation := range request.Mutations {
		m.versions[string(mutation.Key)], m.sortedKeys = nil, nil
	}
}

func (m *model) applyMutations(request *pb.CommitRequest, at kv.Timestamp) {
	for _, mutation := range request.Mutations {
		next := rowVersion{timestamp: at, exists: mutation.Kind != pb.Mutation_DELETE, value: mutation.Value}
		if mutation.Kind == pb.Mutation_ADD {
			next.value = strconv.AppendInt(nil, m.getLatest(mutation.Key).getInteger()+mutation.Amount, 10)
		}
		m.versions[string(mutation.Key)] = append(m.versions[string(mutation.Key)], next)
	}
}

// isSatisfied reports whether request's conditions and bounds on key hold for its version v.
func isSatisfied(request *pb.CommitRequest, key []byte, v rowVersion) bool {
	for _, condition := range request.Conditions {
		if bytes.Equal(condition.Key, key) && !v.meetsCondition(condition) {
			return false
		}
	}
	return !slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool {
		return bytes.Equal(mutation.Key, key) && !v.meetsBound(mutation)
	})
}

func (v rowVersion) meetsCondition(condition *pb.Condition) bool {
	return v.exists == (condition.Kind != pb.Condition_ABSENT) && (condition.Kind != pb.Condition_VALUE_EQUALS || bytes.Equal(v.value, condition.Value))
}

func (v rowVersion) meetsBound(mutation *pb.Mutation) bool {
	return mutation.Minimum == nil || v.getInteger()+mutation.Amount >= *mutation.Minimum
}

// findFailedKey returns the key of the first condition or bound of request that fails at the timestamp at, or nil.
func (m *model) findFailedKey(request *pb.CommitRequest, at kv.Timestamp) []byte {
	for _, condition := range request.Conditions {
		if !m.getVersion(condition.Key, at).meetsCondition(condition) {
			return condition.Key
		}
	}
	for _, mutation := range request.Mutations {
		if !m.getVersion(mutation.Key, at).meetsBound(mutation) {
			return mutation.Key
		}
	}
	return nil
}

// listCheckedKeys returns the keys of request's conditions and mutations.
func listCheckedKeys(request *pb.CommitRequest) (keys [][]byte) {
	for _, condition := range request.Conditions {
		keys = append(keys, condition.Key)
	}
	for _, mutation := range request.Mutations {
		keys = append(keys, mutation.Key)
	}
	return keys
}

// listReadKeys returns the read keys of request, and the keys that its read ranges have ever had.
func (m *model) listReadKeys(request *pb.CommitRequest) [][]byte {
	keys := slices.Clone(request.ReadKeys)
	for _, keyRange := range request.ReadRanges {
		for _, key := range m.listKeys(kv.Range{Start: keyRange.Start, End: keyRange.End}) {
			keys = append(keys, []byte(key))
		}
	}
	return keys
}
