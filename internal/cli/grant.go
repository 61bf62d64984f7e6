package cli

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

// grantFlags describes what a new token or certificate permits.
type grantFlags struct {
	roleName          string
	restrictions      security.Restrictions
	maxBytesPerSecond config.ByteSize
}

func (g *grantFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&g.roleName, "role", "", "`role` to grant: monitor, read, write or admin")
	flags.StringArrayVar(&g.restrictions.ReadPrefixes, "read-prefix", nil, "permit reads under this key `prefix`; repeatable (default: all keys, unless a prefix is given)")
	flags.StringArrayVar(&g.restrictions.WritePrefixes, "write-prefix", nil, "permit reads and writes under this key `prefix`; repeatable")
	flags.Var(&g.maxBytesPerSecond, "max-bytes-per-second", "limit on requests plus responses, except feeds, at each node, such as 10MiB")
	flags.Uint32Var(&g.restrictions.MaxSnapshotCount, "max-snapshots", 0, "limit on the `count` of open snapshots")
	cobra.CheckErr(command.MarkFlagRequired("role"))
}

func (g *grantFlags) newIdentity(name string) (security.Identity, error) {
	role, err := security.ParseRole(g.roleName)
	if err != nil {
		return security.Identity{}, err
	}
	if g.maxBytesPerSecond > math.MaxUint32 {
		return security.Identity{}, fmt.Errorf("--max-bytes-per-second is %s, and must be below 4GiB", g.maxBytesPerSecond)
	}
	g.restrictions.MaxBytesPerSecond = uint32(g.maxBytesPerSecond)
	return security.NewClientIdentity(name, role, g.restrictions)
}

// formatRestrictions returns a table cell.
func formatRestrictions(restrictions security.Restrictions) string {
	var parts []string
	for _, prefix := range restrictions.ReadPrefixes {
		parts = append(parts, fmt.Sprintf("read %q", prefix))
	}
	for _, prefix := range restrictions.WritePrefixes {
		parts = append(parts, fmt.Sprintf("write %q", prefix))
	}
	if limit := restrictions.MaxBytesPerSecond; limit != 0 {
		parts = append(parts, fmt.Sprintf("%s/s", config.ByteSize(limit)))
	}
	if limit := restrictions.MaxSnapshotCount; limit != 0 {
		parts = append(parts, fmt.Sprintf("snapshots %d", limit))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
