//go:build !linux

package heap

// region does nothing on this operating system.
type region struct{}

func reserveRegion(int64) region { return region{} }

func (region) prefault(int64, int64) {}
