//go:build slow

package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (f fixture) testRetention(t *testing.T) {
	for _, settings := range [][]string{{"--prefix", "kept/", "--immutable-for", "5y"}, {"--prefix", "brief/", "--ttl", "2s"}} {
		_, err := f.cluster.runCommand(t, append([]string{"policy", "set"}, settings...)...)
		require.NoError(t, err)
	}
	f.runSteps(t, "commit", newStep("require_absent", "request/kept", ""), newPut("request/kept", ""), newPut("kept/1", "1"), newPut("brief/1", "1"))
	for _, operation := range []string{"commit", "update"} {
		for _, change := range []step{
			newPut("kept/1", "2"), newStep("delete", "kept/1", ""), {Op: "add", Key: []byte("kept/1"), Amount: 1},
			{Op: "delete_range", Start: []byte("kept/"), End: []byte("kept0")},
		} {
			require.Equal(t, "kept/1", string(f.requireError(t, "immutable", operation, newPut("kept/2", "2"), change).Key))
		}
	}
	require.Equal(t, "kept/1", string(f.requireError(t, "immutable", "update", newLock("kept/1"), newPut("kept/1", "2"), newPut("request/kept", "2")).Key))
	// The repeat of an idempotent transaction fails on its idempotency key.
	repeated := f.requireError(t, "condition_failed", "commit", newPut("kept/1", "1"), newStep("require_absent", "request/kept", ""), newPut("request/kept", ""))
	require.Equal(t, "request/kept", string(repeated.Key))
	poller.WaitUntil(t, "brief/1 has expired", func() bool { return len(f.runSteps(t, "view", newGet("brief/1")).Reads[0]) == 0 })
	requireReads(t, f.runSteps(t, "view", newScan("kept/", 0, false)), "kept/1=1")
	for _, prefix := range []string{"kept/", "brief/"} {
		_, err := f.cluster.runCommand(t, "policy", "remove", "--prefix", prefix, "--confirm-shortening")
		require.NoError(t, err)
	}
}
