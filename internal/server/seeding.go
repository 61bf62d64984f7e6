package server

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/seed"
)

// stagedBasePrefix starts the name of the base directory until all of its replicas have their first rows.
const stagedBasePrefix = baseDirectoryName + ".staged-"

// stageReplicas writes the rows of source, which may be nil, and deletes what an initialization with
// another source or placement has left. It returns the name of the directory with the bases, or "" without a source.
func (d *dataDirectory) stageReplicas(ctx context.Context, source seed.Source, deployment *config.Config, state *wire.SiteState) (name string, _ error) {
	if source != nil {
		name = fmt.Sprintf("%s%016x-%016x", stagedBasePrefix, source.GetID(), xxhash.Sum64(wire.Marshal(state)))
	}
	entries, err := os.ReadDir(d.path)
	if err != nil {
		return "", err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stagedBasePrefix) && entry.Name() != name {
			if err := os.RemoveAll(d.joinPath(entry.Name())); err != nil {
				return "", err
			}
		}
	}
	if source == nil {
		return "", nil
	}
	if source.HasImages() {
		if err := d.raiseVersion(version.V6); err != nil {
			return "", err
		}
		d.identity.FormatVersion = d.gate.Get()
	}
	primary := deployment.Sites[slices.IndexFunc(deployment.Sites, func(site config.Site) bool { return site.Role == config.Primary })]
	return name, seed.WriteReplicas(ctx, source, seed.Options{
		Directory: d.joinPath(name), Node: d.identity.Node, State: state, PrimarySite: primary.Name, Gate: d.gate,
	})
}
