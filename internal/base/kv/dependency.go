package kv

// Dependency says whether one shard's vote for a transaction depended on the rows there.
// The values are part of the disk and wire formats.
type Dependency byte

const (
	// DependencyUnknown applies to commits from before deployment version 2.
	DependencyUnknown Dependency = 0
	// Unconditional means that the transaction had no reads and no conditions on the shard.
	Unconditional Dependency = 1
	// Conditional means that it had some.
	Conditional Dependency = 2
	// ConditionalOnWrittenKeys means that it had some, all of them on keys that it writes. From deployment version 4.
	ConditionalOnWrittenKeys Dependency = 3
)

// WithDependency returns list followed by dependency as one odd byte, which Len and All
// ignore. Every encoding of Commit.Participants therefore carries it. The result is appended to buffer.
func (list ShardList) WithDependency(buffer []byte, dependency Dependency) ShardList {
	return append(append(buffer, list...), byte(dependency))
}

// Dependency returns the value that WithDependency added.
func (list ShardList) Dependency() Dependency {
	if len(list)%2 == 0 {
		return DependencyUnknown
	}
	return Dependency(list[len(list)-1])
}
