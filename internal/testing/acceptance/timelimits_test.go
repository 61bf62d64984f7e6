//go:build slow

package acceptance

import "testing"

// TestTimeLimits is the short overload run with the limit of P3. It needs idle cores.
func TestTimeLimits(t *testing.T) { runShortOverload(t, promisedResolutionLimit) }
