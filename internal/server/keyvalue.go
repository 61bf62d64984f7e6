package server

import (
	"context"

	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// keyValueService implements plimsoll.v1.KeyValue.
type keyValueService struct {
	pb.UnimplementedKeyValueServer
	frontend *frontend
}

func (k keyValueService) serveRequest(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	return k.frontend.callGateway(ctx, request, false)
}

func (k keyValueService) Begin(ctx context.Context, request *pb.BeginRequest) (*pb.BeginResponse, error) {
	response, err := k.serveRequest(ctx, &pb.Request{Begin: request})
	return response.GetBegin(), err
}

func (k keyValueService) Get(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
	response, err := k.serveRequest(ctx, &pb.Request{Get: request})
	return response.GetGet(), err
}

func (k keyValueService) Scan(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	response, err := k.serveRequest(ctx, &pb.Request{Scan: request})
	return response.GetScan(), err
}

// Commit treats every request that has an ID as repeatable, because a proxy or a retry policy may resend a unary call.
func (k keyValueService) Commit(ctx context.Context, request *pb.CommitRequest) (*pb.CommitResponse, error) {
	request.Repeatable = request.Repeatable || len(request.TransactionId) > 0 && len(request.VoteShards) == 0
	response, err := k.serveRequest(ctx, &pb.Request{Commit: request})
	return response.GetCommit(), err
}

func (k keyValueService) Resolve(ctx context.Context, request *pb.ResolveRequest) (*pb.ResolveResponse, error) {
	response, err := k.serveRequest(ctx, &pb.Request{Resolve: request})
	return response.GetResolve(), err
}

func (k keyValueService) PinSnapshot(ctx context.Context, request *pb.PinSnapshotRequest) (*pb.PinSnapshotResponse, error) {
	response, err := k.serveRequest(context.WithoutCancel(ctx), &pb.Request{PinSnapshot: request})
	if isNewPin(request) {
		k.frontend.releaseAbandonedPin(ctx, response.GetPinSnapshot())
	}
	return response.GetPinSnapshot(), err
}

func (k keyValueService) GetTopology(context.Context, *pb.GetTopologyRequest) (*pb.GetTopologyResponse, error) {
	return k.frontend.gateway.GetTopology(), nil
}

func (k keyValueService) Batch(stream pb.KeyValue_BatchServer) error {
	return k.frontend.serveBatch(stream.(*grpc.GenericServerStream[pb.BatchRequest, pb.BatchResponse]).ServerStream.(*limitedStream))
}
