package cli_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/cli"
)

func TestPutTimeoutExcludesWaitForInput(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	d := startDataCommands(t)
	d.run("put", "key", "early")
	stdin, producer := io.Pipe()
	time.AfterFunc(timeout+time.Second, func() {
		_, err := io.WriteString(producer, "late")
		producer.CloseWithError(err)
	})
	var stderr strings.Builder
	arguments := []string{"--dir", d.directory, "put", "key", "--file", "-", "--timeout", timeout.String()}
	require.Zero(t, cli.Run(t.Context(), arguments, stdin, io.Discard, &stderr), stderr.String())
	d.expectOutput("late", "get", "--raw", "key")
}
