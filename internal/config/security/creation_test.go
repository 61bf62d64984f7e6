package security

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreationKeepsKeysThatHaveNoAuthorityBesideThem(t *testing.T) {
	d := newDeployment(t, "a")
	require.NoError(t, os.Remove(d.AuthorityPath()))
	require.NoError(t, os.Remove(d.CABundlePath()))
	expected, err := os.ReadFile(d.NodePath(1))
	require.NoError(t, err)

	require.ErrorContains(t, CreateCertificates(d.config), "already exists")
	actual, err := os.ReadFile(d.NodePath(1))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
