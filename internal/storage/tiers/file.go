package tiers

import (
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// file is a table that versions and edits share.
type file struct {
	*table.Table
	TableInfo
	referenceCount atomic.Int32
	// deletedBytes is the current value of TableInfo.DeletedBytes.
	deletedBytes atomic.Int64
}

func (tree *Tree) openFile(info TableInfo) *file {
	environment := tree.environment
	tree.diskBytes.Add(info.FileBytes)
	opened := &file{TableInfo: info, Table: table.Open(environment.Reader, environment.Cache, environment.FS, tree.getPath(info.Number), info.FileBytes)}
	if info.IsSeed {
		opened.OverrideVersions(kv.SeedTimestamp)
	}
	opened.deletedBytes.Store(info.DeletedBytes)
	tree.openFiles.Store(opened, nil)
	return opened
}

func (tree *Tree) releaseFiles(files []*file) {
	for _, f := range files {
		if f.referenceCount.Add(-1) > 0 {
			continue
		}
		f.Close()
		if !tree.keepsFiles.Load() {
			tree.deleteTable(f.Number)
		}
		tree.diskBytes.Add(-f.FileBytes)
		tree.openFiles.Delete(f)
	}
}

func (tree *Tree) getPath(number uint64) string {
	return tree.environment.FS.PathJoin(tree.directory, formatTableName(number))
}

func formatTableName(number uint64) string { return strconv.FormatUint(number, 10) + TableExtension }

// deleteTable only logs a failure, since the next Open tries again.
func (tree *Tree) deleteTable(number uint64) {
	if err := tree.environment.FS.Remove(tree.getPath(number)); err != nil {
		tree.environment.Logger.Warn("cannot delete an obsolete table", "error", err)
	}
}

func (tree *Tree) createTable(category vfs.DiskWriteCategory) (output vfs.File, number uint64, err error) {
	number = tree.environment.lastNumber.Add(1)
	if output, err = tree.environment.FS.Create(tree.getPath(number), category); err != nil {
		return nil, 0, err
	}
	return output, number, nil
}

// sealTable syncs and closes output, and reads its index back. The caller must release the result, even after an error.
func (tree *Tree) sealTable(output vfs.File, info TableInfo) (*file, error) {
	sealed := tree.openFile(info)
	sealed.referenceCount.Add(1)
	err := errors.Join(output.Sync(), output.Close())
	if err == nil {
		err = sealed.LoadIndex()
	}
	if err == nil {
		sealed.BlockBytes = sealed.EstimateBytes(kv.Range{})
	}
	return sealed, err
}

func (tree *Tree) abandonTable(output vfs.File, number uint64) {
	_ = output.Close() // The content does not matter.
	tree.deleteTable(number)
}
