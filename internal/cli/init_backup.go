package cli

import (
	"context"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server"
)

const fromBackupFlag = "from-backup"

// seedFlags select the backup whose rows a data directory starts with.
type seedFlags struct {
	// location is empty for none.
	location string
	options  backup.RestoreOptions
}

// newFlagSet returns the flags that need --from-backup.
func (f *seedFlags) newFlagSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("seed", pflag.ContinueOnError)
	registerStateFlags(flags, &f.options, "with --from-backup, the RFC 3339 time or timestamp:N@TIME to which a continuous backup is restored")
	addStoreFlags(flags)
	return flags
}

// initializeNodes initializes the data directories of ids, one after the other.
func (a *app) initializeNodes(ctx context.Context, cfg *config.Config, ids []kv.NodeID, flags seedFlags) error {
	for _, id := range ids {
		if err := a.initializeDirectory(ctx, cfg, id, flags); err != nil {
			return fmt.Errorf("initialize node %d: %w", id, err)
		}
	}
	if flags.location != "" {
		a.reportProgress("Once all nodes of both sites have been initialized from this backup and started, finish with `plimsoll restore` and its location.")
	}
	return nil
}

func (a *app) initializeDirectory(ctx context.Context, cfg *config.Config, id kv.NodeID, flags seedFlags) error {
	if flags.location == "" {
		return server.Initialize(cfg, id)
	}
	store, err := a.openStore(flags.location, a.command.Flags())
	if err != nil {
		return err
	}
	_, err = a.trackProgress(fmt.Sprintf("node %d has loaded", id), func(progress *bulk.Progress) error {
		source, err := backup.OpenSeed(ctx, store, flags.options, cfg.ShardCount, progress)
		if err != nil {
			return err
		}
		return server.InitializeWithRows(ctx, cfg, id, source)
	})
	return err
}
