package server

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
)

// migrateDataDirectory raises a directory below version.Oldest, after which its own release refuses it.
// It must precede every write to the log and the bases, so that a refused node can return to that release.
func (s *server) migrateDataDirectory() error {
	stored := s.directory.gate.Get()
	if stored >= version.Oldest {
		return nil
	}
	if nodes := s.transport.ListUnsupportedPeers(); len(nodes) > 0 {
		return fmt.Errorf("nodes %v run below deployment version %d, which a rolling upgrade needs, and data directory %s is unchanged: %s",
			nodes, version.Oldest, s.directory.path, transport.MigrationSteps)
	}
	s.logger.Info("migrating the data directory", "stored_version", stored, "version", version.Oldest)
	return s.directory.raiseVersion(version.Oldest)
}
