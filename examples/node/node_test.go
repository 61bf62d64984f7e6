// Package node runs the Node example and its tests against a local cluster.
package node

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestNodeExample(t *testing.T) {
	if _, err := os.Stat("node_modules"); err != nil {
		t.Skip("needs Node.js: run `npm ci` in examples/node")
	}
	config, err := localclustertest.Start(t, localcluster.Options{OmitStandby: true}).LoadClientConfig()
	if err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{{"npm", "run", "generate"}, {"npm", "test"}, {"node", "main.js", config.Endpoints[0]}} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "PLIMSOLL_ENDPOINTS="+strings.Join(config.Endpoints, ","))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
}
