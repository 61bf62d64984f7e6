package wire

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// DescribeTransfer returns the progress of a refill or a rebuild for an operator.
func DescribeTransfer(transfer *pb.RefillStatus) string {
	end := "the end cannot be estimated yet"
	if transfer.RemainingMs > 0 {
		remainingTime := max(time.Duration(transfer.RemainingMs)*time.Millisecond, time.Second).Round(time.Second)
		end = fmt.Sprintf("about %s and %v remain", humanize.Bytes(transfer.RemainingBytes), remainingTime)
	}
	return fmt.Sprintf("%s received, %s/s, %s", humanize.Bytes(transfer.ReceivedBytes), humanize.Bytes(transfer.BytesPerSecond), end)
}
