package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

type fakeConnection struct{ isClosed bool }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func (c *fakeConnection) IsReleased() bool { return c.isClosed }

func TestExhaustedSendBudgetClosesOnlyStalledConnections(t *testing.T) {
	var now time.Duration
	budget := &sendBudget{limitBytes: 4 * minUnsentBytes, getTime: func() time.Duration { return now }}
	queueResponses := func(conn *fakeConnection, count int) (buffers mem.BufferSlice) {
		for range count {
			queued, err := budget.getQueue(conn).encodeMessage(&pb.GetResponse{}, queuedCallBytes)
			require.NoError(t, err)
			buffers = append(buffers, queued.buffer)
		}
		return buffers
	}
	stalled, slow, idle := new(fakeConnection), new(fakeConnection), new(fakeConnection)
	stalledBuffers, idleBuffers := queueResponses(stalled, 150), queueResponses(idle, 1)
	now += timing.OverloadedSendTimeout
	require.False(t, budget.getQueue(stalled).isFull(), "within the budget")

	slowBuffers := queueResponses(slow, 250)
	require.True(t, budget.getQueue(slow).isFull())
	require.False(t, budget.getQueue(idle).isFull(), "within its share")
	now += timing.OverloadedSendTimeout
	slowBuffers[0].Free()
	require.True(t, budget.getQueue(slow).isFull())
	require.Equal(t, []bool{true, false, false}, []bool{stalled.isClosed, slow.isClosed, idle.isClosed})

	// gRPC frees only some messages of a closed connection.
	stalledBuffers[:10].Free()
	slowBuffers[1:].Free()
	idleBuffers.Free()
	require.Zero(t, budget.queuedBytes.Load())
	require.EqualValues(t, 2, budget.queueCount.Load())
}

// fakeServerStream accepts messages, and never frees them.
type fakeServerStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s fakeServerStream) Context() context.Context { return s.ctx }
func (fakeServerStream) SendMsg(any) error          { return nil }

func TestMessageOfResetStreamLeavesSendBudget(t *testing.T) {
	budget := &sendBudget{limitBytes: minUnsentBytes, getTime: func() time.Duration { return 0 }}
	queue := budget.getQueue(new(fakeConnection))
	sendResponse := func(ctx context.Context) *queuedMessage {
		queued, err := queue.encodeMessage(&pb.GetResponse{}, queuedCallBytes)
		require.NoError(t, err)
		require.NoError(t, queued.send(fakeServerStream{ctx: ctx}))
		return queued
	}
	ctx, cancel := context.WithCancel(t.Context())
	unread := sendResponse(ctx)
	cancel()
	dropped := sendResponse(ctx)
	require.Equal(t, unread.byteCount, budget.queuedBytes.Load())

	dropped.buffer.Free()
	unread.buffer.Free()
	require.Zero(t, budget.queuedBytes.Load())
}
