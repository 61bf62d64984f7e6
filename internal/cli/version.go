package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

type buildInfo struct {
	Version string `json:"version"`
	// DeploymentVersion is the highest that the binary supports.
	DeploymentVersion version.Deployment `json:"deployment_version"`
	GoVersion         string             `json:"go_version"`
	Platform          string             `json:"platform"`
}

func readBuildInfo() buildInfo {
	return buildInfo{version.GetBuild(), version.Latest, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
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
