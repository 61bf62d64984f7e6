package server

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
)

func TestOtherRolesCannotTakeTheAdministratorsReserve(t *testing.T) {
	calls := newQuota("calls", 160, defaultShareFactor)
	acquireAll := func(name string, role security.Role) (count int) {
		for calls.tryAcquire(quotaHolder{identity: security.Identity{Name: name, Role: role}}) {
			count++
		}
		return count
	}
	var counts []int
	for _, name := range []string{"a", "b", "c", "d"} {
		counts = append(counts, acquireAll(name, security.RoleWrite))
	}
	require.Equal(t, []int{132, 16, 2, 0}, counts)
	require.Equal(t, 9, acquireAll("operator", security.RoleAdmin))
}

func TestWaitForRequestBudgetTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newRequestBudget(minRequestBytes)
		held, err := budget.reserve(context.Background(), minRequestBytes)
		require.NoError(t, err)
		_, err = budget.reserve(context.Background(), 20_000)
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		part := held.split(20_000)
		budget.release(&part)
		_, err = budget.reserve(context.Background(), 20_000)
		require.NoError(t, err)
	})
}

func TestRequestAboveTheHeadroomDoesNotBlockSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newRequestBudget(minRequestBytes)
		reserveAsNewCaller := func(byteCount int64) (requestReservation, error) {
			c := &caller{session: &session{requestBytes: newRequestSemaphores(minRequestBytes, 0)}}
			return budget.reserve(context.WithValue(t.Context(), callerKey{}, c), byteCount)
		}
		held, err := reserveAsNewCaller(minRequestBytes)
		require.NoError(t, err)
		results := make(chan error)
		go func() {
			_, err := reserveAsNewCaller(minRequestBytes)
			results <- err
		}()
		synctest.Wait()
		_, err = reserveAsNewCaller(20_000)
		require.NoError(t, err)
		budget.release(&held)
		require.NoError(t, <-results)
	})
}
