package adminclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ReadImage passes the image of a shard to consume, from the first replica that has the snapshot of token. Followers come
// first, and a higher attempt starts at another replica. The error matches client.ErrUnavailable if a repeat may succeed.
func ReadImage(ctx context.Context, config client.Config, token []byte, shard, attempt int, consume func([]byte) error) error {
	request := &plimsollv1.ReadImageRequest{Shard: uint32(shard), ReadPoint: new(plimsollv1.ReadPoint)}
	if err := request.ReadPoint.UnmarshalVT(token); err != nil {
		return err
	}
	failure := fmt.Errorf("%w: no replica of shard %d has provided its tables", client.ErrUnavailable, shard)
	for _, endpoint := range listImageSources(ctx, config, shard, attempt) {
		hasData, isConsumerError := false, false
		err := readImageFrom(ctx, config, endpoint, request, func(data []byte) error {
			err := consume(data)
			hasData, isConsumerError = true, err != nil
			return err
		})
		switch code := status.Code(err); {
		case err == nil || isConsumerError || ctx.Err() != nil:
			return err
		case slices.Contains([]codes.Code{codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented, codes.FailedPrecondition, codes.InvalidArgument}, code):
			return fmt.Errorf("read the tables of shard %d from %s: %s", shard, endpoint, summarizeError(err))
		case code != codes.NotFound || hasData:
			failure = fmt.Errorf("%w; %s: %s", failure, endpoint, summarizeError(err))
		}
		if hasData {
			// The images of two replicas differ.
			break
		}
	}
	return failure
}

// listImageSources returns the endpoints of all nodes that answer. A replica that has moved keeps its snapshots, and only one site has the pin.
func listImageSources(ctx context.Context, config client.Config, shard, attempt int) []string {
	var followers, leaders, others []string
	for _, reply := range FetchAllStatuses(ctx, config) {
		if reply.Err != nil || shard >= len(reply.Status.Shards) {
			continue
		}
		switch replicas := reply.Status.Shards[shard]; {
		case replicas.Leader == reply.Status.NodeId:
			leaders = append(leaders, reply.Endpoint)
		case slices.Contains(replicas.Voters, reply.Status.NodeId):
			followers = append(followers, reply.Endpoint)
		default:
			others = append(others, reply.Endpoint)
		}
	}
	return slices.Concat(rotate(slices.Concat(rotate(followers, kv.SpreadShard(kv.ShardID(shard), len(followers))), leaders), attempt), others)
}

func rotate(endpoints []string, count int) []string {
	count %= max(len(endpoints), 1)
	return slices.Concat(endpoints[count:], endpoints[:count])
}

func readImageFrom(ctx context.Context, config client.Config, endpoint string, request *plimsollv1.ReadImageRequest, consume func([]byte) error) error {
	connection, err := Dial(config, endpoint)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := connection.ReadImage(ctx, request)
	for err == nil {
		var part *plimsollv1.ImagePart
		if part, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = consume(part.Data)
		}
	}
	return err
}
