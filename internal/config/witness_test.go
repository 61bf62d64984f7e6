package config

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const witnessSection = `
[witness]
peer_address = "127.0.0.1:7422"
http_address = "127.0.0.1:7421"
site_peer_addresses.west = "127.0.0.1:7423"
data_directory = "witness"
`

func TestWitnessSurvivesASave(t *testing.T) {
	directory := t.TempDir()
	c := mustParse(t, minimalFile+witnessSection+`http_listen_address = "[::1]:7421"`, directory)
	require.Equal(t, filepath.Join(directory, "witness"), c.Witness.DataDirectory)
	require.Equal(t, "127.0.0.1:7422", c.Witness.GetAddress().GetAddressFrom("east"))
	require.Equal(t, "127.0.0.1:7423", c.Witness.GetAddress().GetAddressFrom("west"))
	saved, err := c.Save(filepath.Join(directory, FileName))
	require.NoError(t, err)
	require.Equal(t, c, saved)
}

func TestInvalidWitnessIsNamed(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`data_directory = "witness"`, "", "witness.data_directory: missing"},
		{"127.0.0.1:7422", "192.0.2.1:7422", "witness.peer_address: 192.0.2.1:7422 is beyond loopback and TLS is off"},
		{"127.0.0.1:7421", "127.0.0.1:7422", "witness.http_address: address 127.0.0.1:7422 of the witness is already used"},
		{"addresses.west", "addresses.north", `witness.site_peer_addresses: site "north" is not in the configuration`},
		{"127.0.0.1:7423", "proxy", `witness.site_peer_addresses: "proxy" is not of the form host:port`},
		{"[[sites]]\nname = \"west\"\nrole = \"standby\"", "", "the configuration has no standby site"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalFile+witnessSection, test.old, test.replacement, 1)), "/")
		require.ErrorContains(t, err, test.expected)
	}
}

func TestUnsafeSettingsNameTheUpgradeStep(t *testing.T) {
	for setting, expected := range map[string]string{
		"allow_stale_reads = true":   "delete the line before upgrading",
		"allow_stale_reads = false":  "delete the line before upgrading",
		`auto_failover_delay = "5s"`: "cannot tell a lost primary from a cut link",
		`auto_failover_delay = "1s"`: "below the minimum of 2s",
		`auto_suspend_delay = "5s"`:  "set it again after `plimsoll upgrade finalize` and `plimsoll witness add`",
	} {
		_, err := Parse([]byte(setting+"\n"+minimalFile), "/")
		require.ErrorContains(t, err, expected)
	}
	mustParse(t, "auto_suspend_delay = \"0s\"\n"+minimalFile, "/")
	mustParse(t, "auto_suspend_delay = \"5s\"\n"+minimalFile+witnessSection, "/")
}
