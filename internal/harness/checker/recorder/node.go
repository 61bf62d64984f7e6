package recorder

import (
	"context"
	"errors"
	"math/rand/v2"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

// runNodeOperation uses the unary API of one node. The Go client avoids a node that
// is paused, cut off or superseded, and so would never see it answer wrongly.
func (r *Recorder) runNodeOperation(ctx context.Context, node pb.KeyValueClient) error {
	if rand.IntN(2) == 0 {
		return r.readFromNode(ctx, node)
	}
	begun, err := node.Begin(ctx, &pb.BeginRequest{})
	if err != nil {
		return err
	}
	slot := r.beginWrite()
	blind, timeline := r.newBlindWrite(slot), begun.ReadPoint.GetTimeline()
	_, err = node.Commit(ctx, &pb.CommitRequest{
		TransactionId: begun.TransactionId, ReadPoint: &pb.ReadPoint{Timeline: timeline}, Mutations: blind.mutations,
	})
	if err != nil && !isDefiniteFailure(err) {
		err = errors.Join(err, client.ErrOutcomeUnknown)
	}
	return r.finishWrite(slot, blind, client.Result{Timeline: client.TimelineID(timeline), TransactionID: client.TransactionID(begun.TransactionId)}, err)
}

// isDefiniteFailure reports whether the error of a Commit call says that nothing was written.
func isDefiniteFailure(err error) bool {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*pb.Error); isFailure {
			return failure.Code != pb.Error_OUTCOME_UNKNOWN
		}
	}
	return false
}

func (r *Recorder) readFromNode(ctx context.Context, node pb.KeyValueClient) error {
	objects, start := r.selectReadObjects(keyObjectCount), r.getTime()
	response, err := node.Get(ctx, &pb.GetRequest{Keys: r.formatKeys(objects)})
	if err != nil {
		return err
	}
	operation := checker.Operation{Timeline: response.ReadPoint.GetTimeline()}
	for index, value := range response.Values {
		operation.Reads = append(operation.Reads, r.decodeValue(objects[index], value.Value))
	}
	r.addRead(start, operation)
	return nil
}
