package tiers

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// mergePlan describes a tier merge or a full merge.
type mergePlan struct {
	// inputs is ascending. Those of a full merge are adjacent.
	inputs []mergeInput
	isFull bool
	// sequence is that of the output. In each partition it is below that of every newer run.
	sequence uint64
	// partitionBytes is the size of all runs of the inputs' partitions.
	inputBytes, partitionBytes int64
}

// mergeInput stands for partition.runs[start:end].
type mergeInput struct {
	*partition
	start, end int
}

func (plan *mergePlan) addInput(p *partition, start, end int) {
	plan.inputs = append(plan.inputs, mergeInput{p, start, end})
	plan.inputBytes += sumBytes(p.runs[start:end])
	plan.partitionBytes += sumBytes(p.runs)
}

// removeInputs returns the sequence number of the outputs. Batches may have added runs and split partitions since the plan was made.
func (plan *mergePlan) removeInputs(draft *layout) (uint64, error) {
	for _, input := range plan.inputs {
		start, end := draft.findPartitions(input.Range)
		for index := start; index < end; index++ {
			p := &draft.partitions[index]
			p.runs = slices.DeleteFunc(p.runs, func(r run) bool {
				return slices.ContainsFunc(input.runs[input.start:input.end], func(merged run) bool { return merged.file == r.file })
			})
		}
	}
	if !plan.isFull {
		return plan.sequence, nil
	}
	keys := kv.Range{Start: plan.inputs[0].Start, End: plan.inputs[len(plan.inputs)-1].End}
	start, end := draft.findPartitions(keys)
	return plan.sequence, draft.repartition(start, end, keys)
}

// CompactionOptions configures Tree.Compact.
type CompactionOptions struct {
	// HasOlderRows is set while Builder.FinishOldest may still add rows, which deletions and Adds then apply to.
	HasOlderRows bool
	// IsSpaceLow puts the merges first that free the space of deleted rows, if their output is at most MaxOutputBytes.
	IsSpaceLow     bool
	MaxOutputBytes int64
	// Poll is called for each key. An error ends the compaction.
	Poll func() error
	// Apply must pass its argument to Tree.Apply.
	Apply func(*Edit) error
}

// Compact runs the most urgent merge. It returns false if none is due.
func (tree *Tree) Compact(options CompactionOptions) (bool, error) {
	tree.mutex.Lock()
	version, hasImageWriter := tree.current.Acquire(), tree.hasImageWriter
	tree.mutex.Unlock()
	defer version.Release()
	var plan mergePlan
	if options.IsSpaceLow {
		var err error
		if plan, err = version.planReclaimingMerge(options.MaxOutputBytes, options.Poll); err != nil {
			return true, err
		}
	}
	if len(plan.inputs) == 0 {
		plan = version.planMerge()
	}
	if len(plan.inputs) == 0 || hasImageWriter {
		return false, nil
	}
	builder := tree.NewBuilder(CompactionWrites)
	defer builder.Abort()
	// One core merges about 100 MB/s, which a hot shard can exceed.
	builder.usesSeveralCores = builder.usesSeveralCores || version.stats.IsStalled
	if builder.maxSmallBytes = 0; plan.inputBytes*smallRunDivisor < plan.partitionBytes {
		builder.maxSmallBytes = plan.partitionBytes
	}
	if tableCount := plan.inputBytes/builder.targetBytes + 1; plan.isFull && tableCount > 1 {
		builder.targetBytes = plan.inputBytes / tableCount
	}
	running := merge{
		isFull: plan.isFull, builder: builder, poll: options.Poll,
		older:     resolver{isComplete: !options.HasOlderRows, readBudget: minResolverReadCount + plan.inputBytes/inputBytesPerResolverRead},
		hotRanges: hotRangeDetector{windowKeyCount: int(max(tree.environment.ScaleSize(hotWindowKeyCount), minHotWindowKeyCount))},
	}
	for _, input := range plan.inputs {
		if err := running.addInput(input); err != nil {
			return true, err
		}
	}
	edit, err := builder.finish(plan.removeInputs)
	if err != nil {
		return true, err
	}
	edit.keepsContent = true
	return true, options.Apply(edit)
}

// merge is the execution of a mergePlan.
type merge struct {
	isFull    bool
	builder   *Builder
	poll      func() error
	changes   merger
	older     resolver
	hotRanges hotRangeDetector
}

func (m *merge) addInput(input mergeInput) error {
	if err := input.load(); err != nil {
		return err
	}
	m.older.open(input.runs[input.end:], input.End)
	defer m.older.close()
	m.changes.open(selectRuns(input.runs[input.start:input.end], input.Range), input.Range, table.SequentialAccess)
	defer m.changes.close()
	for change := m.changes.next(); change != nil; change = m.changes.next() {
		if err := m.addChange(change); err != nil {
			return err
		}
	}
	if m.changes.err == nil && !m.isFull && m.builder.hasTableOf(m.builder.edit.tree.environment.ScaleSize(sharedTableBytes)) {
		return m.builder.finishTable()
	}
	return m.changes.err
}

func (m *merge) addChange(change *storage.Change) error {
	isNeeded, err := true, m.poll()
	if err == nil && m.isFull && m.hotRanges.isAtBoundary(m.changes.entryCount) {
		err = m.builder.finishTable()
	}
	if err == nil && change.Kind != kv.Put {
		*change, isNeeded, err = m.older.resolve(*change)
	}
	if err != nil || !isNeeded {
		return err
	}
	return m.builder.Add(change)
}
