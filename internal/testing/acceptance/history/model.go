package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"time"
)

const maxTimestamp = Timestamp(math.MaxUint64)

// commit is an attempt that took effect, or a lost one that `reconcile apply` wrote again.
type commit struct {
	Position
	operation *Operation
	attempt   *Attempt
	isApplied bool
}

// version is the state of a key from timestamp until its next version.
type version struct {
	timestamp Timestamp
	value     string
	exists    bool
	// sendTime is a lower bound on the real time at which the version can have been visible.
	sendTime time.Duration
	isAdd    bool
}

// model is every version of every key on one timeline, inherited ones included.
type model struct {
	sortedKeys []string
	versions   map[string][]version
}

// buildModel replays commits, and calls reportTie for writes that the timestamps leave unordered.
func buildModel(commits []commit, reportTie func(commit, string)) *model {
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	m := &model{versions: map[string][]version{}}
	for _, committed := range commits {
		for _, mutation := range committed.attempt.Mutations {
			previous, _ := m.findVersion(mutation.Key, maxTimestamp)
			next := applyMutation(previous, mutation)
			next.timestamp, next.sendTime = committed.Timestamp, committed.attempt.BuildTime
			versions := m.versions[mutation.Key]
			if previous.timestamp == next.timestamp {
				if !previous.isAdd || !next.isAdd {
					reportTie(committed, mutation.Key)
				}
				versions = versions[:len(versions)-1]
			}
			m.versions[mutation.Key] = append(versions, next)
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.versions))
	return m
}

func applyMutation(previous version, mutation Mutation) version {
	switch mutation.Kind {
	case Put:
		return version{value: mutation.Value, exists: true}
	case Add:
		return version{value: strconv.FormatInt(previous.parseInteger()+mutation.Amount, 10), exists: true, isAdd: true}
	default:
		return version{}
	}
}

// parseInteger returns zero for an absent key. The workload adds only to integers.
func (v version) parseInteger() int64 {
	integer, _ := strconv.ParseInt(v.value, 10, 64)
	return integer
}

// findVersion returns the state of key at timestamp, and when that state ends.
func (m *model) findVersion(key string, timestamp Timestamp) (current version, end Timestamp) {
	versions := m.versions[key]
	index := sort.Search(len(versions), func(i int) bool { return versions[i].timestamp > timestamp })
	end = maxTimestamp
	if index < len(versions) {
		end = versions[index].timestamp
	}
	if index > 0 {
		current = versions[index-1]
	}
	return current, end
}

// validity is the range [start, end) of timestamps at which some reads have the same result.
type validity struct{ start, end Timestamp }

func (v validity) intersect(other validity) validity {
	return validity{max(v.start, other.start), min(v.end, other.end)}
}

// evaluateRead returns the rows that read must return at timestamp, after the reader's own mutations.
func (m *model) evaluateRead(read Read, ownMutations []Mutation, timestamp Timestamp) ([]Row, validity) {
	first, _ := slices.BinarySearch(m.sortedKeys, read.StartKey)
	last, _ := slices.BinarySearch(m.sortedKeys, read.EndKey)
	keys := m.sortedKeys[first:last:last]
	for _, mutation := range ownMutations {
		if index, found := slices.BinarySearch(keys, mutation.Key); !found && read.StartKey <= mutation.Key && mutation.Key < read.EndKey {
			keys = slices.Insert(slices.Clip(keys), index, mutation.Key)
		}
	}
	var rows []Row
	valid := validity{end: maxTimestamp}
	for _, key := range keys {
		current, end := m.findVersion(key, timestamp)
		ownIndex := slices.IndexFunc(ownMutations, func(mutation Mutation) bool { return mutation.Key == key })
		if ownIndex < 0 || ownMutations[ownIndex].Kind == Add {
			valid = valid.intersect(validity{current.timestamp, end})
		}
		if ownIndex >= 0 {
			current = applyMutation(current, ownMutations[ownIndex])
		}
		if current.exists {
			rows = append(rows, Row{key, current.value, current.timestamp})
		}
	}
	return rows, valid
}

// hasMatchingVersion reports whether a state of key matches, among those
// that ended after the timestamp floor and whose writer had sent its commit by deadline.
func (m *model) hasMatchingVersion(key string, floor Timestamp, deadline time.Duration, matches func(version) bool) bool {
	for timestamp := floor; timestamp != maxTimestamp; {
		current, end := m.findVersion(key, timestamp)
		if current.sendTime > deadline {
			break
		}
		if matches(current) {
			return true
		}
		timestamp = end
	}
	return false
}

func (c Condition) holdsFor(current version) bool {
	switch c.Kind {
	case RequireAbsent:
		return !current.exists
	case RequirePresent:
		return current.exists
	case RequireValue:
		return current.exists && current.value == c.Value
	default:
		return (current.exists && current.timestamp == c.Version) || (!current.exists && c.Version == 0)
	}
}

// findFork returns the fork that started timeline, or nil for the first or an unknown one.
func (h *History) findFork(timeline TimelineID) *Fork {
	for index := range h.Forks {
		if h.Forks[index].Timeline == timeline {
			return &h.Forks[index]
		}
	}
	return nil
}

// findInheritedLimit returns the highest timestamp of ancestor that is part of timeline.
func (h *History) findInheritedLimit(timeline, ancestor TimelineID) (limit Timestamp, isAncestor bool) {
	for limit = maxTimestamp; timeline != ancestor; {
		fork := h.findFork(timeline)
		if fork == nil {
			return 0, false
		}
		timeline, limit = fork.Parent.Timeline, min(limit, fork.Parent.Timestamp)
	}
	return limit, true
}

// includes reports whether position is part of timeline.
func (h *History) includes(timeline TimelineID, position Position) bool {
	limit, isAncestor := h.findInheritedLimit(timeline, position.Timeline)
	return isAncestor && position.Timestamp <= limit
}

// locateCommit returns where a commit was made that timeline has at timestamp, possibly by inheritance.
func (h *History) locateCommit(timeline TimelineID, timestamp Timestamp) Position {
	for fork := h.findFork(timeline); fork != nil && timestamp <= fork.Parent.Timestamp; fork = h.findFork(timeline) {
		timeline = fork.Parent.Timeline
	}
	return Position{timeline, timestamp}
}

func (h *History) listTimelines() []TimelineID {
	timelines := []TimelineID{h.FirstTimeline}
	for _, fork := range h.Forks {
		timelines = append(timelines, fork.Timeline)
	}
	return timelines
}
