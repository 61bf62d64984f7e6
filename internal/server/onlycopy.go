package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

// onlyCopyFileName is an empty file that exists while no other node could replace the log. The site's state is
// in the log itself, so a node with a damaged log could not tell otherwise.
const onlyCopyFileName = "ONLY_COPY"

// holdsOnlyCopy reports whether node may have the only replica of commits: a primary's, or those that a rejoin has yet to export.
func holdsOnlyCopy(state *wire.SiteState, node kv.NodeID) bool {
	isRejoining := state.SiteProcedure.GetState() == pb.Procedure_RUNNING && state.SiteProcedure.Kind == pb.ProcedureKind_REJOIN
	if !state.Mode.Role.IsPrimary() && !isRejoining {
		return false
	}
	return slices.ContainsFunc(state.Shards, func(shard *wire.Placement) bool {
		// While a shard grows from one replica, the others of its placement may be empty.
		return slices.Contains(shard.Nodes, uint32(node)) && (len(shard.Nodes) == 1 || state.GetEffectiveReplicaCount() == 1)
	})
}

func (d *dataDirectory) isOnlyCopy() (bool, error) {
	_, err := os.Stat(d.joinPath(onlyCopyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// setOnlyCopy durably creates or removes the file.
func (d *dataDirectory) setOnlyCopy(isOnlyCopy bool) error {
	exists, err := d.isOnlyCopy()
	if err != nil || exists == isOnlyCopy {
		return err
	}
	if path := d.joinPath(onlyCopyFileName); isOnlyCopy {
		err = os.WriteFile(path, nil, 0o600)
	} else {
		err = os.Remove(path)
	}
	return errors.Join(err, fsutil.SyncDirectory(vfs.Default, d.path))
}

// requireOtherCopies returns an error unless the log, which has the given damage, may be given up.
func (d *dataDirectory) requireOtherCopies(damage error) error {
	if isOnlyCopy, err := d.isOnlyCopy(); !isOnlyCopy {
		return err
	}
	return fmt.Errorf("%w; no other node of the site has its commits, so it is kept: repair the file or promote the standby, "+
		"or delete %s to give up the commits that are in no table", damage, d.joinPath(onlyCopyFileName))
}
