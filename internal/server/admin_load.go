package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/server/access"
	"github.com/jinhai-freight/plimsoll/internal/server/loadsample"
)

const maxSampleDuration = time.Minute

// drawSample returns nil unless a running SampleLoad samples request, which has options.
func (f *frontend) drawSample(request *pb.Request, options *gateway.CallOptions) *loadsample.Sample {
	if !f.sampler.IsActive() || options.Internal {
		return nil
	}
	var callerName string
	if options.Caller != nil {
		callerName = options.Caller.Name
	}
	return f.sampler.Draw(request, callerName, f.gateway.GetShardCount())
}

// addSample returns a sink that finishes sample, which may be nil, and then replies to sink.
func addSample(sink gateway.Sink, sample *loadsample.Sample) gateway.Sink {
	if sample == nil {
		return sink
	}
	return gateway.SinkFunc(func(response *pb.Response) {
		sample.Finish(response)
		sink.Reply(response)
	})
}

func (a adminService) SampleLoad(ctx context.Context, request *pb.SampleLoadRequest) (*pb.SampleLoadResponse, error) {
	duration := time.Duration(request.DurationMs) * time.Millisecond
	if duration == 0 || duration > maxSampleDuration {
		message := fmt.Sprintf("duration_ms is %d, expected 1 to %d", request.DurationMs, maxSampleDuration.Milliseconds())
		return nil, convertError(&pb.Error{Code: pb.Error_INVALID_ARGUMENT, Message: message})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.server.runtime.Context(), cancel)()
	identity := getCaller(ctx).getIdentity()
	isReader := identity.Authorize(security.RoleRead) == nil
	response, err := a.server.frontend.sampler.Collect(ctx, duration, func(key []byte) bool { return isReader && identity.Scope.CanRead(key) })
	if errors.Is(err, loadsample.ErrBusy) {
		return nil, convertError(&pb.Error{Code: pb.Error_THROTTLED, Message: err.Error()})
	} else if err != nil {
		return nil, convertError(&pb.Error{Code: pb.Error_UNAVAILABLE, Message: "the sample was interrupted: " + err.Error()})
	}
	response.NodeId = uint32(a.server.self.ID)
	return response, nil
}

func (a adminService) EstimateUsage(ctx context.Context, request *pb.EstimateUsageRequest) (*pb.EstimateUsageResponse, error) {
	if len(request.Prefix) > kv.MaxKeyBytes {
		message := fmt.Sprintf("prefix has %d bytes, and the limit is %d", len(request.Prefix), kv.MaxKeyBytes)
		return nil, convertError(&pb.Error{Code: pb.Error_LIMIT_EXCEEDED, Message: message})
	}
	keys, identity := catalog.GetPrefixRange(request.Prefix), getCaller(ctx).getIdentity()
	if failure := access.CheckRequest(&identity, &pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: keys.Start, End: keys.End}}}); failure != nil {
		return nil, convertError(failure)
	}
	byShard, err := a.server.engine.EstimateRangeBytes(keys)
	response := &pb.EstimateUsageResponse{TableBytes: map[uint32]uint64{}}
	for shard, byteCount := range byShard {
		response.TableBytes[uint32(shard)] = uint64(byteCount)
	}
	return response, err
}
