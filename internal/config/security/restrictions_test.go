package security

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidRestrictionsAreRefused(t *testing.T) {
	for _, prefix := range []string{"", "\x00plimsoll/", "\xff\xff", strings.Repeat("a", maxPrefixBytes+1)} {
		_, err := NewClientIdentity("customs", RoleWrite, Restrictions{WritePrefixes: []string{prefix}})
		require.ErrorContains(t, err, "bytes of UTF-8", "prefix %q", prefix)
	}
	for _, role := range []Role{RoleMonitor, RoleRead, RoleAdmin} {
		_, err := NewClientIdentity("customs", role, Restrictions{WritePrefixes: []string{"customs/"}})
		require.ErrorContains(t, err, "not "+role.String())
	}
	for _, uri := range []string{
		"/client/write/a?write=a", "/restricted-client/write/a?", "/restricted-client/write/a?writes=a", "/restricted-client/write/a?write=",
		"/restricted-client/write/a?read=a", "/restricted-client/read/a?max_snapshots=x", "/node/1?read=a",
	} {
		path, query, _ := strings.Cut(uri, "?")
		_, err := parseIdentityURI(path, query)
		require.Error(t, err, uri)
	}
}

// Release cf0baf1d reads only tokens and monitor_tokens, and ignores the query of a /client/ URI.
func TestRestrictedCredentialsAreUnknownToPreviousRelease(t *testing.T) {
	for _, restrictions := range []Restrictions{{ReadPrefixes: []string{"a&b=c /é"}, WritePrefixes: []string{"customs/"}}, {Limits: Limits{1000, 2}}} {
		identity, err := NewClientIdentity("customs", RoleWrite, restrictions)
		require.NoError(t, err)
		uri := identity.formatURI("deployment")
		require.Equal(t, "/restricted-client/write/customs", uri.Path)
		parsed, err := parseIdentityURI(uri.Path, uri.RawQuery)
		require.NoError(t, err)
		require.Equal(t, identity, parsed)

		directory := Directory(t.TempDir())
		secret, err := directory.CreateTokenForIdentity(identity)
		require.NoError(t, err)
		identities, err := readTokenIdentities(directory.TokensPath())
		require.NoError(t, err)
		require.Equal(t, map[string]Identity{hashToken(secret): identity}, identities)
		encoded, err := os.ReadFile(directory.TokensPath())
		require.NoError(t, err)
		var file tokenFile
		require.NoError(t, json.Unmarshal(encoded, &file))
		require.Empty(t, append(file.Tokens, file.MonitorTokens...))
	}
}

func TestRangeMustLieWithinOnePrefix(t *testing.T) {
	identity, err := NewClientIdentity("customs", RoleWrite, Restrictions{WritePrefixes: []string{"a/b/", "a/", "c/"}})
	require.NoError(t, err)
	for bounds, expected := range map[[2]string]bool{
		{"a/", "a0"}: true, {"a/b/1", "a/c"}: true, {"a/", "a0\x00"}: false, {"a/", ""}: false, {"a", "a0"}: false, {"a/", "c0"}: false,
	} {
		require.Equal(t, expected, identity.Scope.CanReadRange([]byte(bounds[0]), []byte(bounds[1])), "range %q", bounds)
	}
}
