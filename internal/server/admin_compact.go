package server

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
)

func (a adminService) CompactTables(request *pb.CompactTablesRequest, stream grpc.ServerStreamingServer[pb.CompactionProgress]) error {
	if len(request.Prefix) > kv.MaxKeyBytes {
		return status.Errorf(codes.InvalidArgument, "prefix has %d bytes, and the limit is %d", len(request.Prefix), kv.MaxKeyBytes)
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(a.server.runtime.Context(), cancel)()
	engine := a.server.engine
	err := engine.Purge(ctx, kv.PrefixRange(request.Prefix), kv.Timestamp(request.Timestamp), func(progress diskbase.PurgeProgress) error {
		return stream.Send(&pb.CompactionProgress{
			DoneBytes: uint64(progress.DoneBytes), RemainingBytes: uint64(progress.RemainingBytes), TableBytes: engine.GetStats().TableBytes,
			CheckpointingCount: uint32(progress.CheckpointingCount), LackingSpaceCount: uint32(progress.LackingSpaceCount), ReleasingCount: uint32(progress.ReleasingCount),
		})
	})
	switch {
	// A node that stops closes its bases, which would otherwise count as purged.
	case a.server.runtime.Context().Err() != nil:
		return status.Error(codes.Unavailable, "the node is stopping")
	case errors.Is(err, diskbase.ErrPurgeRunning):
		return status.Error(codes.Aborted, err.Error())
	case errors.Is(err, diskbase.ErrNotMigrated):
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return err
}
