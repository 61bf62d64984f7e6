//go:build !linux

package machine

// UseHugePages does nothing on this operating system.
func UseHugePages(int64) {}
