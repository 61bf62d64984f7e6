package server

import (
	"context"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/shard"
)

// setPinHolder replaces whatever the client has said about itself. request may be nil.
func (c *caller) setPinHolder(request *pb.PinSnapshotRequest) {
	switch {
	case request == nil:
	case c == nil:
		request.Holder, request.HolderIsAdmin = "", true
	default:
		request.Holder, request.HolderIsAdmin = c.identity.Name, c.authorize(security.RoleAdmin) == nil
	}
}

func (a adminService) ListSnapshots(ctx context.Context, _ *pb.ListSnapshotsRequest) (*pb.ListSnapshotsResponse, error) {
	records, err := a.server.collectPins(ctx, (*shard.Worker).ListPins)
	response := &pb.ListSnapshotsResponse{Site: a.server.self.Site, NodeId: uint32(a.server.self.ID)}
	for _, record := range records {
		isListed := func(listed *pb.PinnedSnapshot) bool {
			return listed.Id == record.Id && listed.Timestamp == record.Timestamp
		}
		if !slices.ContainsFunc(response.Snapshots, isListed) {
			response.Snapshots = append(response.Snapshots, &pb.PinnedSnapshot{
				Id: record.Id, Timestamp: record.Timestamp, TtlMs: record.TtlMs,
				Holder: record.Holder.GetName(), HolderIsAdmin: record.Holder.GetIsAdministrator(), Label: record.Holder.GetLabel(),
				AgeMs: uint64(max(time.Since(time.Unix(0, record.CreationWallTime)).Milliseconds(), 0)),
			})
		}
	}
	return response, err
}

func (a adminService) ReleaseSnapshots(ctx context.Context, request *pb.ReleaseSnapshotsRequest) (*pb.ReleaseSnapshotsResponse, error) {
	released, err := a.server.collectPins(ctx, func(worker *shard.Worker) []*wire.PinRecord { return worker.ReleasePins(request.Ids) })
	if len(released) > 0 {
		a.server.logger.Info("an administrator released pinned snapshots")
	}
	return &pb.ReleaseSnapshotsResponse{}, err
}

// collectPins runs selectPins on the loop of each worker, and concatenates the results.
func (s *server) collectPins(ctx context.Context, selectPins func(*shard.Worker) []*wire.PinRecord) (records []*wire.PinRecord, err error) {
	for index, worker := range s.node.Workers {
		selected, err := callLoop(ctx, s.runtime, actor.FirstWorker+actor.ID(index), func(reply func([]*wire.PinRecord, error)) {
			reply(selectPins(worker), nil)
		})
		if err != nil {
			return nil, err
		}
		records = append(records, selected...)
	}
	return records, nil
}
