package client

import (
	"context"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// GetToken returns the bytes with which AttachSnapshot opens the same snapshot in another process.
func (s *Snapshot) GetToken() []byte {
	point := pb.ReadPoint{Timestamp: uint64(s.reader.point.Timestamp), Timeline: uint64(s.reader.point.Timeline), Standby: s.reader.standby, PinId: s.reader.pinID}
	token, _ := point.MarshalVT() // Numbers cannot fail.
	return token
}

// AttachSnapshot opens the snapshot of a token from Snapshot.GetToken, and renews it with ttl as OpenSnapshot does.
// Close releases it for all processes. The error is ErrSnapshotExpired if it is no longer pinned.
func (c *Client) AttachSnapshot(ctx context.Context, token []byte, ttl time.Duration) (*Snapshot, error) {
	var point pb.ReadPoint
	if err := point.UnmarshalVT(token); err != nil || point.Timestamp == 0 {
		return nil, newError(ErrInvalidArgument, "token is not from Snapshot.GetToken")
	}
	ttl, failure := resolveSnapshotTTL(ttl)
	if failure != nil {
		return nil, failure
	}
	snapshot := &Snapshot{reader: reader{
		client: c, standby: point.Standby, maxAge: AnyAge, pinned: true, pinID: point.PinId, point: ReadPoint{Timestamp: Timestamp(point.Timestamp), Timeline: TimelineID(point.Timeline)},
	}}
	if failure := snapshot.pin(ctx, ttl); failure != nil {
		return nil, failure
	}
	snapshot.startRenewing(ttl)
	return snapshot, nil
}

// Detach is Close without the release. The snapshot expires after its TTL, unless another process renews it.
func (s *Snapshot) Detach() { s.stopUse() }
