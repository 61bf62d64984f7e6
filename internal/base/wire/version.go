package wire

import "github.com/jinhai-freight/plimsoll/internal/base/version"

// ToDeploymentVersion converts a version field. A stored value below version.Oldest, or none, is migrated by reading it.
func ToDeploymentVersion(field uint32) version.Deployment {
	return max(version.Deployment(field), version.Oldest)
}

// Allows reports whether the formats of required may be written and sent. state may be nil.
func (state *SiteState) Allows(required version.Deployment) bool {
	return ToDeploymentVersion(state.GetDeploymentVersion()) >= required
}

// HasStoredVersion is Allows without the migration. For version.Oldest, it is false until a new site has chosen its version,
// and for a state that an earlier release has left.
func (state *SiteState) HasStoredVersion(required version.Deployment) bool {
	return version.Deployment(state.GetDeploymentVersion()) >= required
}
