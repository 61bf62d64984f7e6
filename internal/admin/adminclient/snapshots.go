package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// Snapshot is a pinned snapshot, and the nodes that have its pin.
type Snapshot struct {
	*plimsollv1.PinnedSnapshot
	Site  string
	Nodes []uint32
}

// ListSnapshots returns the snapshots of all endpoints that answer, the oldest first, and the errors of the others.
func ListSnapshots(ctx context.Context, config client.Config) (snapshots []*Snapshot, failures []error) {
	responses := make([]*plimsollv1.ListSnapshotsResponse, len(config.Endpoints))
	failures = callAllEndpoints(ctx, config, func(ctx context.Context, index int, connection *Connection) (err error) {
		responses[index], err = connection.ListSnapshots(ctx, &plimsollv1.ListSnapshotsRequest{})
		return err
	})
	for _, response := range responses {
		for _, pinned := range response.GetSnapshots() {
			index := slices.IndexFunc(snapshots, func(known *Snapshot) bool {
				return known.Id == pinned.Id && known.Timestamp == pinned.Timestamp && known.Site == response.Site
			})
			if index < 0 {
				index, snapshots = len(snapshots), append(snapshots, &Snapshot{PinnedSnapshot: pinned, Site: response.Site})
			}
			snapshots[index].Nodes = append(snapshots[index].Nodes, response.NodeId)
		}
	}
	slices.SortStableFunc(snapshots, func(left, right *Snapshot) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	return snapshots, failures
}

// ReleaseSnapshots releases the snapshots with ids on all endpoints that answer, and returns the errors of the others.
func ReleaseSnapshots(ctx context.Context, config client.Config, ids []uint64) (failures []error) {
	return callAllEndpoints(ctx, config, func(ctx context.Context, _ int, connection *Connection) error {
		_, err := connection.ReleaseSnapshots(ctx, &plimsollv1.ReleaseSnapshotsRequest{Ids: ids})
		return err
	})
}

// callAllEndpoints runs call concurrently for each endpoint of config, and returns the errors.
func callAllEndpoints(ctx context.Context, config client.Config, call func(ctx context.Context, index int, connection *Connection) error) []error {
	ctx, recordReply, cancel := boundAfterFirstReply(ctx)
	defer cancel()
	failures := make([]error, len(config.Endpoints))
	var group sync.WaitGroup
	for index, endpoint := range config.Endpoints {
		group.Go(func() {
			connection, err := Dial(config, endpoint)
			if err == nil {
				ctx, cancel := connection.startStatusTimeout(ctx)
				defer cancel()
				err = errors.Join(call(ctx, index, connection), connection.Close())
			}
			if err != nil {
				failures[index] = fmt.Errorf("%s: %s", endpoint, summarizeError(err))
			} else {
				recordReply()
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
