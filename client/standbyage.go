package client

import (
	"cmp"
	"context"
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// AnyAge is the maximum age with which a standby read accepts every state, also one whose age is unknown.
const AnyAge time.Duration = math.MaxInt64

// maxStandbyBehindRetries lets other nodes answer, because one that is cut off from its site knows only an old cut.
const maxStandbyBehindRetries = 3

// ViewStandbyWithMaxAge is ViewStandby with another maximum age than Config.MaxStandbyAge.
func (c *Client) ViewStandbyWithMaxAge(ctx context.Context, maxAge time.Duration, fn func(*Txn) error) error {
	return c.view(ctx, reader{client: c, standby: true, maxAge: maxAge}, fn)
}

// fillMaxAge completes a standby read point that the node chooses.
func (r *reader) fillMaxAge(point *pb.ReadPoint) {
	switch maxAge := cmp.Or(max(r.maxAge, 0), r.client.config.MaxStandbyAge); {
	case maxAge == AnyAge:
		point.AnyAge = true
	case maxAge > 0:
		point.MaxAgeMs = uint64(max(maxAge.Milliseconds(), 1))
	}
}
