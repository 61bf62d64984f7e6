package version

import (
	"cmp"
	"runtime/debug"
)

// GetBuild returns the binary's module version, which the Go toolchain derives from the git tag or commit.
func GetBuild() string {
	const unknown = "(devel)"
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return cmp.Or(build.Main.Version, unknown)
	}
	return unknown
}
