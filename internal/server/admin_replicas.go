package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

func (a adminService) ReformGroups(ctx context.Context, request *pb.ReformGroupsRequest) (*pb.ReformGroupsResponse, error) {
	return callAgent(ctx, a.server, func(agent *control.Agent, reply func(*pb.ReformGroupsResponse, error)) {
		response, err := agent.ReformGroups(request)
		if err != nil {
			err = status.Error(codes.FailedPrecondition, err.Error())
		}
		reply(response, err)
	})
}

func (a adminService) CollectDigests(ctx context.Context, request *pb.CollectDigestsRequest) (*pb.CollectDigestsResponse, error) {
	if request.Timestamp == 0 {
		return nil, status.Error(codes.InvalidArgument, "timestamp is 0, and must come from PinSnapshot")
	}
	return callLoop(ctx, a.server.runtime, actor.Gateway, func(reply func(*pb.CollectDigestsResponse, error)) {
		a.server.node.Gateway.CollectDigests(ctx, kv.Timestamp(request.Timestamp), func(digests []gateway.ReplicaDigest) {
			response := &pb.CollectDigestsResponse{}
			for _, digest := range digests {
				response.Digests = append(response.Digests, &pb.ReplicaDigest{
					Shard: uint32(digest.Shard), Node: uint32(digest.Node), Digest: digest.Digest, RowCount: digest.RowCount, Failure: digest.Failure,
				})
			}
			reply(response, nil)
		})
	})
}
