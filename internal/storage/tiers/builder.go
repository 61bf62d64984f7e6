package tiers

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// The categories with which tables are created.
const (
	BatchWrites      vfs.DiskWriteCategory = "batch"
	ImageWrites      vfs.DiskWriteCategory = "image"
	CompactionWrites vfs.DiskWriteCategory = "compaction"
)

// Edit is a change of a Tree, with the synced tables that it adds. It ends with Tree.Apply or Discard.
type Edit struct {
	tree    *Tree
	files   []*file
	applyTo func(draft *layout) error
	// keepsContent is set for a merge.
	keepsContent bool
	hints        hintCollector
}

// Discard deletes the tables of an Edit that has not been applied.
func (edit *Edit) Discard() {
	edit.tree.releaseFiles(edit.files)
	edit.files = nil
}

// Builder streams changes into tables, so its memory does not depend on their number.
type Builder struct {
	edit     Edit
	category vfs.DiskWriteCategory
	// A table ends at targetBytes. One below maxSmallBytes gets the more precise filter.
	targetBytes, maxSmallBytes int64
	usesSeveralCores           bool

	// output, writer and info belong to the open table. output is nil if there is none.
	output vfs.File
	writer *table.Writer
	info   TableInfo
}

// NewBuilder returns a Builder. The caller must call Abort, even after it has finished.
func (tree *Tree) NewBuilder(category vfs.DiskWriteCategory) *Builder {
	return &Builder{
		edit: Edit{tree: tree, hints: tree.newHintCollector()}, category: category, usesSeveralCores: tree.environment.UsesSeveralCores,
		targetBytes: tree.getTargetPartitionBytes(tree.GetStats()), maxSmallBytes: tree.environment.ScaleSize(largeBatchBytes),
	}
}

// Add copies change into a table. Keys must be strictly ascending.
func (builder *Builder) Add(change *storage.Change) (err error) {
	if builder.IsTableFull() {
		if err := builder.finishTable(); err != nil {
			return err
		}
	}
	if !builder.HasOpenTable() {
		builder.info = TableInfo{HasNoAdds: true}
		if builder.output, builder.info.Number, err = builder.edit.tree.createTable(builder.category); err != nil {
			return err
		}
		if builder.writer = table.NewWriter(builder.output); builder.usesSeveralCores {
			builder.writer.UseSeveralCores()
		}
	}
	if builder.info.EntryCount++; change.Kind == kv.Delete {
		builder.info.DeletionCount++
	}
	builder.edit.hints.addChange(change)
	builder.info.HasNoAdds = builder.info.HasNoAdds && change.Kind != kv.Add
	return builder.writer.Add(change)
}

// HasOpenTable reports whether a table is being written.
func (builder *Builder) HasOpenTable() bool { return builder.output != nil }

// IsTableFull reports whether the next Add would start another table, and so another partition.
func (builder *Builder) IsTableFull() bool {
	return builder.hasTableOf(builder.targetBytes) || builder.HasOpenTable() && builder.info.EntryCount >= maxTableEntryCount
}

func (builder *Builder) hasTableOf(minBytes int64) bool {
	return builder.HasOpenTable() && builder.writer.GetWrittenBytes() >= minBytes
}

// finishTable syncs the open table, if there is one, and reads its index back.
func (builder *Builder) finishTable() error {
	if !builder.HasOpenTable() {
		return nil
	}
	filterBits := smallFilterBitsPerKey
	if builder.hasTableOf(builder.maxSmallBytes) {
		filterBits = filterBitsPerKey
	}
	writeErr := builder.writer.Finish(filterBits)
	builder.info.FileBytes = builder.writer.GetWrittenBytes()
	finished, err := builder.edit.tree.sealTable(builder.output, builder.info)
	builder.output, builder.writer, builder.edit.files = nil, nil, append(builder.edit.files, finished)
	return cmp.Or(writeErr, err)
}

// finish returns an Edit that calls prepare, and then inserts the tables with the sequence number that it returns.
func (builder *Builder) finish(prepare func(draft *layout) (sequence uint64, err error)) (*Edit, error) {
	tree := builder.edit.tree
	builder.edit.applyTo = func(draft *layout) error {
		sequence, err := prepare(draft)
		if err != nil {
			return err
		}
		return draft.insertTables(builder.edit.files, sequence, tree.getMinAppendedBytes())
	}
	return &builder.edit, builder.finishTable()
}

// FinishBatch returns the Edit that adds the changes as the newest of the Tree.
func (builder *Builder) FinishBatch() (*Edit, error) {
	return builder.finish(func(draft *layout) (uint64, error) {
		draft.sequence++
		return draft.sequence, nil
	})
}

// FinishOldest returns the Edit that adds the changes as older than all others. Such edits must
// cover ascending ranges, of which this one ends at end. An empty end is no bound.
func (builder *Builder) FinishOldest(end []byte) (*Edit, error) {
	return builder.finish(func(draft *layout) (uint64, error) { return 0, draft.split(end) })
}

// Abort deletes the tables, unless they have been applied.
func (builder *Builder) Abort() {
	if builder.HasOpenTable() {
		_ = builder.writer.WaitForOutput() // The content does not matter.
		builder.edit.tree.abandonTable(builder.output, builder.info.Number)
		builder.output = nil
	}
	builder.edit.Discard()
}
