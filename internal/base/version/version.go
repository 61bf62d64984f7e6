// Package version defines the deployment version, which decides the disk and wire
// formats that nodes may write.
//
// Invariants:
//   - A binary reads the formats of every version up to Latest, whatever the
//     deployment version is, because nodes learn of a raise at different times.
//   - A node writes a format only once the deployment version allows it, so the
//     previous release can take over its disks and communicate with it until then.
//   - The deployment version never falls, and no node runs below Oldest.
package version

import "sync/atomic"

// Deployment names a set of disk and wire formats.
type Deployment uint32

const (
	// V1 has the formats of the first release.
	V1 Deployment = 1
	// V2 has the formats that docs/internals/formats.md lists for it.
	V2 Deployment = 2
	// V3 has the formats that docs/internals/formats.md lists for it.
	V3 Deployment = 3
	// V4 has the formats that docs/internals/formats.md lists for it.
	V4 Deployment = 4
	// V5 has the formats that docs/internals/formats.md lists for it.
	V5 Deployment = 5
	// V6 has the formats that docs/internals/formats.md lists for it.
	V6 Deployment = 6
	// Oldest is the lowest version at which a node runs. Stored data of a lower one is migrated to it.
	Oldest = V4
	// Latest is the highest version that this binary supports.
	Latest = V6
)

// Gate holds the deployment version for code outside the actors, which get it
// with wire.SiteState. It is safe for concurrent use. A nil Gate allows Latest.
type Gate struct{ current atomic.Uint32 }

// NewGate returns a Gate at the given version.
func NewGate(initial Deployment) *Gate {
	gate := &Gate{}
	gate.Raise(initial)
	return gate
}

// Get returns the deployment version.
func (g *Gate) Get() Deployment {
	if g == nil {
		return Latest
	}
	return Deployment(g.current.Load())
}

// Allows reports whether the formats of required may be written.
func (g *Gate) Allows(required Deployment) bool { return g.Get() >= required }

// Raise sets the version to target, unless it is higher. Only one goroutine may call it.
func (g *Gate) Raise(target Deployment) { g.current.Store(uint32(max(g.Get(), target))) }
