package wire

import "github.com/jinhai-freight/plimsoll/internal/base/version"

// ToDeploymentVersion converts a version field. The first release leaves those fields unset.
func ToDeploymentVersion(field uint32) version.Deployment {
	return max(version.Deployment(field), version.V1)
}

// Allows reports whether the formats of required may be written and sent. state may be nil.
func (state *SiteState) Allows(required version.Deployment) bool {
	return ToDeploymentVersion(state.GetDeploymentVersion()) >= required
}
