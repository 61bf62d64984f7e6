package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProgressOmitsClausesThatWerePrinted(t *testing.T) {
	require.Equal(t, "3 groups remain", removeRepeatedClauses("promoted; commits may be lost; 3 groups remain", "commits may be lost", "promoted; 4 groups remain"))
	require.Empty(t, removeRepeatedClauses("promoted", "promoted"))
}
