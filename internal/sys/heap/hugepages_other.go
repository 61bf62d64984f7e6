//go:build !linux

package heap

func useHugePages(int64) []uintptr { return nil }

func populatePages(_, _ uintptr) {}
