package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// watchStream is one Watch call. It has its own connection, so that no transaction queues behind its responses.
type watchStream struct {
	address         string
	ctx             context.Context
	cancel          context.CancelCauseFunc
	responses       grpc.ServerStreamingClient[pb.WatchResponse]
	socketReadCount atomic.Uint64
}

// openWatchStream returns the responses to request. The connection is closed when ctx ends.
func openWatchStream(ctx context.Context, address string, config Config, deploymentID string, request *pb.WatchRequest) (responseReceiver, *Error) {
	s := &watchStream{address: address}
	s.ctx, s.cancel = context.WithCancelCause(metadata.AppendToOutgoingContext(ctx, kv.DeploymentHeader, deploymentID))
	channel, callContext, err := openChannel(s.ctx, address, config, &s.socketReadCount)
	if err == nil {
		err = s.waitUnlessSilent(func() (err error) {
			s.responses, err = pb.NewFeedClient(channel).Watch(callContext, request)
			return err
		})
	}
	if err != nil {
		return nil, convertWatchError(address, err)
	}
	return s.receive, nil
}

func (s *watchStream) receive() (response *pb.WatchResponse, _ *Error) {
	err := s.waitUnlessSilent(func() (err error) {
		response, err = s.responses.Recv()
		return err
	})
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	if err == nil {
		response, err = grpccodec.DecompressWatchResponse(response)
	}
	if err != nil {
		return nil, convertWatchError(s.address, err)
	}
	return response, nil
}

// waitUnlessSilent runs wait, and ends the stream if no byte arrives during one timing.WatchSilenceTimeout of it.
func (s *watchStream) waitUnlessSilent(wait func() error) error {
	var isOver atomic.Bool
	defer isOver.Store(true)
	var scheduleCheck func() *time.Timer
	scheduleCheck = func() *time.Timer {
		readCount := s.socketReadCount.Load()
		return time.AfterFunc(timing.WatchSilenceTimeout, func() {
			if isOver.Load() {
				return
			}
			if s.socketReadCount.Load() == readCount {
				s.cancel(fmt.Errorf("no response within %s", timing.WatchSilenceTimeout))
			} else {
				scheduleCheck()
			}
		})
	}
	defer scheduleCheck().Stop()
	err := wait()
	if err != nil && s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	return err
}

func convertWatchError(address string, err error) *Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, isError := detail.(*pb.Error); isError {
			return convertServerError(failure)
		}
	}
	return convertStreamError(address, err)
}
