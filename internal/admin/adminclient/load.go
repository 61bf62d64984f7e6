package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// loadCallTimeout is what a node gets for a sample beyond its duration, and for an estimate.
const loadCallTimeout = 10 * time.Second

// SampleLoad returns the samples of all endpoints that answer, one per node, and the errors of the others.
func SampleLoad(ctx context.Context, config client.Config, duration time.Duration) (samples []*plimsollv1.SampleLoadResponse, failures []error) {
	responses, failures := collectResponses(ctx, config, duration+loadCallTimeout, func(ctx context.Context, connection *Connection) (*plimsollv1.SampleLoadResponse, error) {
		return connection.SampleLoad(ctx, &plimsollv1.SampleLoadRequest{DurationMs: uint32(duration.Milliseconds())})
	})
	for _, response := range responses {
		// Two endpoints may name one node.
		if !slices.ContainsFunc(samples, func(known *plimsollv1.SampleLoadResponse) bool { return known.NodeId == response.NodeId }) {
			samples = append(samples, response)
		}
	}
	return samples, failures
}

// EstimateUsage returns the median size of prefix among the replicas of each shard that answer, and the errors of the other endpoints.
func EstimateUsage(ctx context.Context, config client.Config, prefix []byte) (tableBytesByShard map[uint32]uint64, failures []error) {
	responses, failures := collectResponses(ctx, config, loadCallTimeout, func(ctx context.Context, connection *Connection) (*plimsollv1.EstimateUsageResponse, error) {
		return connection.EstimateUsage(ctx, &plimsollv1.EstimateUsageRequest{Prefix: prefix})
	})
	sizes, tableBytesByShard := map[uint32][]uint64{}, map[uint32]uint64{}
	for _, response := range responses {
		for shard, byteCount := range response.TableBytes {
			sizes[shard] = append(sizes[shard], byteCount)
		}
	}
	for shard, replicaSizes := range sizes {
		slices.Sort(replicaSizes)
		tableBytesByShard[shard] = replicaSizes[len(replicaSizes)/2]
	}
	return tableBytesByShard, failures
}

// collectResponses is callAllEndpoints for a call that takes up to timeout on a healthy node.
func collectResponses[Response any](ctx context.Context, config client.Config, timeout time.Duration,
	call func(context.Context, *Connection) (Response, error),
) (responses []Response, failures []error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, endpoint := range config.Endpoints {
		group.Go(func() {
			var response Response
			connection, err := Dial(config, endpoint)
			if err == nil {
				response, err = call(ctx, connection)
				err = errors.Join(err, connection.Close())
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %s", endpoint, summarizeError(err)))
			} else {
				responses = append(responses, response)
			}
		})
	}
	group.Wait()
	return responses, failures
}
