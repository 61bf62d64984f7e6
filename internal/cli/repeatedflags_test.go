package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedFlagIsHonoredOrRefused(t *testing.T) {
	directory := t.TempDir()
	for line, isRefused := range map[string]bool{
		"delete --prefix a/ --prefix b/":                      true,
		"export --prefix=a/ --prefix b/":                      true,
		"watch --prefix a/ --prefix b/":                       true,
		"undo backup --prefix a/ --prefix b/":                 true,
		"scan --standby --standby=false":                      true,
		"-o text get key --output json":                       true,
		"delete --prefix a/ --prefix a/":                      false,
		"token create name --read-prefix a/ --read-prefix b/": false,
		"put -- --dir --dir":                                  false,
	} {
		var stderr strings.Builder
		require.Equal(t, 1, Run(t.Context(), append([]string{"--dir", directory}, strings.Fields(line)...), nil, io.Discard, &stderr), line)
		require.Equal(t, isRefused, strings.Contains(stderr.String(), "is given more than once"), "%s: %s", line, &stderr)
	}
}
