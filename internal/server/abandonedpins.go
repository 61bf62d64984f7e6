package server

import (
	"context"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// isNewPin reports whether request, which may be nil, creates a snapshot.
func isNewPin(request *pb.PinSnapshotRequest) bool {
	return request != nil && !request.ReadPoint.GetPinned()
}

// releaseAbandonedPin releases the new snapshot in response, which may be nil, if
// its call has ended. Only the response names it, so no client could. It does not block.
func (f *frontend) releaseAbandonedPin(ctx context.Context, response *pb.PinSnapshotResponse) {
	if response == nil || ctx.Err() == nil {
		return
	}
	release := &pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: response.ReadPoint.CloneVT()}}
	go func() { _, _ = f.callGateway(context.WithoutCancel(ctx), release, false) }() // The pin also expires.
}
