package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestDeletionWithoutVersionHasUnknownOutcome(t *testing.T) {
	changes := []storage.Change{
		{Kind: kv.Delete, Key: []byte("exact"), Version: 5},
		{Kind: kv.Delete, Key: []byte("listed"), Version: 5, IsVersionUnknown: true},
	}
	lost, unknown := splitUnknownChanges(changes, 0)
	require.Equal(t, changes[:1], lost)
	require.Equal(t, changes[1:], unknown)
}
