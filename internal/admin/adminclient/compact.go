package adminclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// CompactTables removes the deleted and overwritten values of prefix from the tables of every node of both sites.
// It calls onProgress from one goroutine per node. A node that fails does not stop the others.
func CompactTables(ctx context.Context, config client.Config, prefix []byte, onProgress func(nodeID uint32, progress *plimsollv1.CompactionProgress)) error {
	primary, err := ConnectToSite(ctx, config, SiteSelector{Role: plimsollv1.SiteRole_PRIMARY})
	if err != nil {
		return err
	}
	defer primary.Close()
	store := plimsollv1.NewKeyValueClient(primary.ClientConn)
	topology, err := store.GetTopology(ctx, &plimsollv1.GetTopologyRequest{})
	if err != nil {
		return fmt.Errorf("list the nodes: %s", summarizeError(err))
	}
	begun, err := store.Begin(ctx, &plimsollv1.BeginRequest{})
	if err != nil {
		return fmt.Errorf("get a timestamp: %s", summarizeError(err))
	}
	request := &plimsollv1.CompactTablesRequest{Prefix: prefix, Timestamp: begun.ReadPoint.GetTimestamp()}
	replies, failures := FetchAllStatuses(ctx, config), make([]error, len(topology.Nodes))
	var group sync.WaitGroup
	for index, member := range topology.Nodes {
		endpoint := member.ClientAddress
		if replyIndex := slices.IndexFunc(replies, func(reply Reply) bool { return reply.Status.GetNodeId() == member.Id }); replyIndex >= 0 {
			endpoint = replies[replyIndex].Endpoint
		}
		group.Go(func() {
			if err := compactNode(ctx, config, endpoint, request, func(progress *plimsollv1.CompactionProgress) { onProgress(member.Id, progress) }); err != nil {
				failures[index] = fmt.Errorf("node %d may still have the values: %s", member.Id, summarizeError(err))
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// compactNode repeats the call after a restart of the node.
func compactNode(ctx context.Context, config client.Config, endpoint string, request *plimsollv1.CompactTablesRequest, onProgress func(*plimsollv1.CompactionProgress)) error {
	connection, err := Dial(config, endpoint)
	if err != nil {
		return err
	}
	defer connection.Close()
	for lastReport := time.Now(); ; time.Sleep(timing.ProcedureReconnectInterval) {
		stream, err := connection.CompactTables(ctx, request)
		for err == nil {
			var progress *plimsollv1.CompactionProgress
			if progress, err = stream.Recv(); err == nil {
				onProgress(progress)
				lastReport = time.Now()
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		// The call before a lost connection may still be running.
		if code := status.Code(err); code != codes.Unavailable && code != codes.Aborted || time.Since(lastReport) >= timing.ProcedureReconnectTimeout {
			return err
		}
	}
}
