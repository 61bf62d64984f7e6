package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// commandLine runs plimsoll with --dir.
type commandLine struct {
	t         *testing.T
	directory string
	// binary is empty for the one that this module builds.
	binary string
}

func (c commandLine) tryRun(arguments ...string) (string, error) {
	c.t.Helper()
	return localclustertest.RunBinary(c.t, cmp.Or(c.binary, localclustertest.BuildBinary(c.t)), append(arguments, "--dir", c.directory)...)
}

func (c commandLine) run(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryRun(arguments...)
	if err != nil {
		c.t.Fatalf("%v\n%s", err, output)
	}
	return output
}

func (c commandLine) expectOutput(expected string, arguments ...string) {
	c.t.Helper()
	if output := c.run(arguments...); !strings.Contains(output, expected) {
		c.t.Fatalf("%q printed:\n%s\nexpected %q", arguments, output, expected)
	}
}

// expectFailure requires a non-zero exit code and expected on stderr.
func (c commandLine) expectFailure(expected string, arguments ...string) {
	c.t.Helper()
	if _, err := c.tryRun(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("%q returned %v, expected an error with %q", arguments, err, expected)
	}
}

// switchOver requires a switchover that fails for no other reason than a timeout.
func (c commandLine) switchOver(flags ...string) {
	c.t.Helper()
	var output string
	_, err := localcluster.RunSwitchover(func() (err error) {
		output, err = c.tryRun(append([]string{"switchover"}, flags...)...)
		return err
	})
	require.NoError(c.t, err, output)
	require.Contains(c.t, output, "no commit was lost")
}

// waitForOutput repeats a command until it succeeds and prints expected.
func (c commandLine) waitForOutput(expected string, arguments ...string) {
	c.t.Helper()
	waitUntil(c.t, func() (bool, string) {
		output, err := c.tryRun(arguments...)
		return err == nil && strings.Contains(output, expected), "expected " + expected + " in:\n" + output
	})
}

// waitForFailure repeats a command until it fails with expected on stderr.
func (c commandLine) waitForFailure(expected string, arguments ...string) {
	c.t.Helper()
	waitUntil(c.t, func() (bool, string) {
		_, err := c.tryRun(arguments...)
		return err != nil && strings.Contains(err.Error(), expected), fmt.Sprintf("%q returned %v, expected an error with %q", arguments, err, expected)
	})
}

func runForJSON[T any](c commandLine, arguments ...string) (result T) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.run(append(arguments, "--output", "json")...)), &result))
	return result
}

// waitUntil polls check, which also describes what it saw.
func waitUntil(t *testing.T, check func() (isDone bool, description string)) {
	t.Helper()
	poll.Poller{Timeout: waitTimeout, Interval: pollInterval}.WaitForSuccess(t, "the check passes", func() error {
		if isDone, description := check(); !isDone {
			return errors.New(description)
		}
		return nil
	})
}
