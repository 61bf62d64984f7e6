package cli

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

type buildInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

// readBuildInfo reports the module version, which the Go toolchain derives from the git tag or commit.
func readBuildInfo() buildInfo {
	info := buildInfo{Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		info.Version = cmp.Or(build.Main.Version, info.Version)
	}
	return info
}

func newVersionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			info := readBuildInfo()
			return a.printLine(info, "plimsoll %s (%s, %s)", info.Version, info.GoVersion, info.Platform)
		},
	}
}
