package sim

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Hash seeds differ only between processes. They rarely change a message, so this test also compares the memory in use.
func TestSeedReproducesRunInAnotherProcess(t *testing.T) {
	t.Parallel()
	const childVariable = "PLIMSOLL_TEST_PRINTS_RUN"
	var deltaBytes int64
	result := runScript(Options{Seed: 1}, func(s *simulation, p *process) {
		for range 50 {
			p.sleep(100 * time.Millisecond)
			deltaBytes += s.listMachines(east)[0].instance.node.ShardStats.DeltaBytes.Load()
		}
	})
	require.Nil(t, result.Violation)
	require.Positive(t, deltaBytes)
	summary := fmt.Sprintf("digest %x, %d delta bytes", result.Digest, deltaBytes)
	if os.Getenv(childVariable) != "" {
		fmt.Println(summary)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(child.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), summary)
}
