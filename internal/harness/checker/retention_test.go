package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

func TestCheckRetentionFindsEarlyChanges(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	check := func(rule checker.RetentionRule, nextVersion uint64, delay time.Duration) error {
		_, err := checker.CheckRetention(rule, []checker.RowState{
			{Key: "a", Timestamp: 9, Version: nextVersion, End: start.Add(delay)},
			{Key: "b", Timestamp: 6, End: start},
			{Key: "a", Timestamp: 5, Version: 5, WriteStart: start, FieldTime: start.Add(time.Hour), End: start},
		})
		return err
	}
	byAge, byField, immutable := checker.RetentionRule{TTL: time.Minute}, checker.RetentionRule{TTL: time.Minute, UsesField: true}, checker.RetentionRule{ImmutableFor: time.Minute}
	require.NoError(t, check(byAge, 0, time.Minute))
	require.NoError(t, check(byAge, 9, time.Second))
	require.ErrorContains(t, check(byAge, 0, time.Minute-1), "was deleted")
	require.NoError(t, check(byField, 0, time.Hour+time.Minute))
	require.ErrorContains(t, check(byField, 0, time.Hour), "was deleted")
	require.NoError(t, check(immutable, 5, time.Second))
	require.NoError(t, check(immutable, 9, time.Minute))
	require.ErrorContains(t, check(immutable, 9, time.Second), "was replaced")
	require.ErrorContains(t, check(immutable, 0, time.Second), "was replaced")
}
