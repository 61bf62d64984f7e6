package reconcile_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestDismissalAndPurgeWriteNothingWithoutStandby(t *testing.T) {
	t.Parallel()
	c := startWithLostScripts(t, "add base 1", "add base 10")
	c.runCommand("reconcile", "dismiss", c.listEntries()[0].Id)
	c.runCommand("standby", "suspend")
	c.runCommand("local", "link", "--cut")
	before, connection := c.listEntries(), c.connect()
	for name, call := range map[string]func(context.Context) error{
		"a dismissal": func(ctx context.Context) error {
			_, err := connection.SettleLostTransactions(ctx, &pb.SettleLostTransactionsRequest{Ids: []string{before[1].Id}, State: pb.LostTransaction_DISMISSED})
			return err
		},
		"a purge": func(ctx context.Context) error {
			_, err := connection.PurgeLostTransactions(ctx, &pb.PurgeLostTransactionsRequest{})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := call(ctx)
		cancel()
		require.Error(t, err, "%s has succeeded without a link", name)
	}
	after := c.listEntries()
	require.Len(t, after, 2)
	require.Equal(t, pb.LostTransaction_PENDING, after[1].State)

	c.runCommand("local", "link", "--heal")
	c.runCommand("verify")
	c.runCommand("reconcile", "dismiss", "--all")
	require.Contains(t, c.runCommand("reconcile", "purge"), "Purged 2 entries")
}
