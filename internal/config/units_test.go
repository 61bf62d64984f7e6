package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousSizeIsRefused(t *testing.T) {
	for _, text := range []string{"30m", "30 M", "800Mb", "800mb", "1.5 Gb ", "4Gib", "64kb"} {
		require.ErrorContains(t, new(ByteSize).Set(text), "could be minutes or bits", text)
	}
	for text, expected := range map[string]ByteSize{"30MB": 30e6, "30 MiB": 30 * MiB, "4gib": 4 * GiB, "4G": 4e9, "512Mi": 512 * MiB, "64kB": 64e3, "100": 100} {
		var size ByteSize
		require.NoError(t, size.Set(text))
		require.Equal(t, expected, size, text)
	}
}

func TestUnquotedDurationNamesItsLine(t *testing.T) {
	_, err := Parse([]byte("format_version = 1\nshard_count = 900\nlag_limit = \"10s\"\nrereplication_delay = 900\ndeployment_id = \"test\"\n"), "")
	require.ErrorContains(t, err, `line 4, "rereplication_delay = 900"`)
}
