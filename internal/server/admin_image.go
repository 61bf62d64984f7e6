package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	imagePartBytes = 512 << 10
	// imageCheckpointTimeout ends the wait for a checkpoint, so that the caller can report it or try another replica.
	imageCheckpointTimeout = 15 * time.Second
	imagePollInterval      = 200 * time.Millisecond
)

func (a adminService) ReadImage(request *pb.ReadImageRequest, stream grpc.ServerStreamingServer[pb.ImagePart]) error {
	if shardCount := a.server.deployment.ShardCount; int64(request.Shard) >= int64(shardCount) {
		return status.Errorf(codes.InvalidArgument, "shard is %d, expected less than %d", request.Shard, shardCount)
	}
	image, err := a.server.waitForImage(stream.Context(), request)
	if err == nil {
		defer image.Close()
		err = image.Read(imagePartBytes, func(part []byte) error { return stream.Send(&pb.ImagePart{Data: part}) })
	}
	switch {
	case errors.Is(err, storage.ErrNoImage):
		return status.Error(codes.FailedPrecondition, err.Error())
	case errors.Is(err, storage.ErrUnpinned), errors.Is(err, storage.ErrClosed):
		return status.Error(codes.NotFound, err.Error())
	case errors.Is(err, storage.ErrImagePending):
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}

func (s *server) waitForImage(ctx context.Context, request *pb.ReadImageRequest) (*storage.PinnedImage, error) {
	shard := kv.ShardID(request.Shard)
	workerID := s.assignment.GetWorker(shard)
	for deadline := time.Now().Add(imageCheckpointTimeout); ; {
		// Only this call can close the image, so it waits for the worker even if its caller has gone.
		image, err := callLoop(context.WithoutCancel(ctx), s.runtime, workerID, func(reply func(*storage.PinnedImage, error)) {
			reply(s.node.Workers[workerID-actor.FirstWorker].OpenPinnedImage(shard, request.ReadPoint.GetPinId(), request.ReadPoint.GetTimestamp()))
		})
		if !errors.Is(err, storage.ErrImagePending) || time.Now().After(deadline) {
			return image, err
		}
		if _, err := receiveResult(ctx, s.runtime, time.After(imagePollInterval)); err != nil {
			return nil, err
		}
	}
}
