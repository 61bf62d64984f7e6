package tiers

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// Any full merge frees deleted rows if at least one in minDeletionDivisor of its entries is a deletion.
const minDeletionDivisor = 32

// mergePlan describes a tier merge or a full merge.
type mergePlan struct {
	// inputs is ascending. Those of a full merge are adjacent.
	inputs []mergeInput
	isFull bool
	// freesDeletedRows marks a full merge whose inputs count towards TableInfo.DeletedBytes.
	freesDeletedRows bool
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
		draft.removeRuns(input.Range, input.runs[input.start:input.end], plan.freesDeletedRows)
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
	// IsSpaceLow frees the space of deleted rows first and at almost any cost, and subjects all merges to ReserveSpace.
	IsSpaceLow bool
	// ReserveSpace reports whether a merge may write outputBytes. That merge then starts.
	ReserveSpace func(outputBytes int64) bool
	// Purge may be nil. It makes no progress while HasOlderRows is set.
	Purge *Purge
	// Poll is called for each key. An error ends the compaction.
	Poll func() error
	// Apply must pass its argument to Tree.Apply.
	Apply func(*Edit) error
}

// Compact runs the most urgent merge. It returns false if none is due.
func (tree *Tree) Compact(options CompactionOptions) (bool, error) {
	// The hints precede the Version, which therefore has their deletions.
	hints := tree.hints.takeHints()
	tree.mutex.Lock()
	version, hasImageWriter := tree.current.Acquire(), tree.hasImageWriter
	tree.mutex.Unlock()
	defer func() { version.Release() }()
	if hasImageWriter {
		return false, nil
	}
	mayReclaim := !options.HasOlderRows
	if mayReclaim && len(hints) > 0 {
		edit, err := version.planDrop(hints, options.Poll)
		if err == nil && edit != nil {
			err = options.Apply(edit)
		}
		if err != nil {
			return true, err
		}
		if edit != nil {
			// The step goes on, or a stream of hints could keep all merges waiting.
			version.Release()
			version = tree.AcquireVersion()
		}
	}
	// The two kinds of merges take turns, so that neither waits for a long series of the other.
	due := version.planMerge()
	if mayReclaim && (len(due.inputs) == 0 || !version.stats.IsBehind && (options.IsSpaceLow || !tree.hasJustReclaimed)) {
		var err error
		if tree.hasJustReclaimed, err = version.reclaimSpace(&options); tree.hasJustReclaimed || err != nil {
			return true, err
		}
	}
	if tree.hasJustReclaimed = false; len(due.inputs) == 0 || options.IsSpaceLow && !version.stats.IsBehind && !options.ReserveSpace(due.inputBytes) {
		return false, nil
	}
	return true, version.runMerge(&due, &options)
}

// reclaimSpace runs the next merge of the Purge or of the survey. It returns false if neither has one that fits on the disk.
func (version *Version) reclaimSpace(options *CompactionOptions) (hasRun bool, err error) {
	var plan mergePlan
	tree, purge := version.tree, options.Purge
	if purge != nil {
		var outputBytes int64
		if plan, outputBytes, err = purge.planMerge(version, options.Poll); err != nil {
			return false, err
		}
		if len(plan.inputs) == 0 || !options.ReserveSpace(outputBytes) {
			purge = nil
		}
	}
	if purge == nil {
		running := &tree.survey
		if options.IsSpaceLow {
			*running, running = survey{}, &survey{policy: lowSpacePolicy}
		}
		if plan, err = running.planMerge(version, options); err != nil || len(plan.inputs) == 0 {
			return false, err
		}
	}
	tree.reclaimedInputBytes.Store(plan.inputBytes)
	defer tree.reclaimedInputBytes.Store(0)
	if err = version.runMerge(&plan, options); err == nil && purge != nil {
		purge.finishMerge(&plan)
	}
	return true, err
}

func (version *Version) runMerge(plan *mergePlan, options *CompactionOptions) error {
	tree := version.tree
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
			return err
		}
	}
	plan.freesDeletedRows = plan.freesDeletedRows || plan.isFull && running.deletionCount*minDeletionDivisor > running.changes.entryCount
	edit, err := builder.finish(plan.removeInputs)
	if err != nil {
		return err
	}
	edit.keepsContent = true
	return options.Apply(edit)
}

// merge is the execution of a mergePlan.
type merge struct {
	isFull    bool
	builder   *Builder
	poll      func() error
	changes   merger
	older     resolver
	hotRanges hotRangeDetector
	// deletionCount counts the deleted keys of the inputs.
	deletionCount int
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
		if change.Kind == kv.Delete {
			m.deletionCount++
		}
		*change, isNeeded, err = m.older.resolve(*change)
	}
	if err != nil || !isNeeded {
		return err
	}
	return m.builder.Add(change)
}
