package health

import (
	"cmp"
	"fmt"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// maxListedShards bounds the shard IDs in one line of text.
const maxListedShards = 8

// FormatIDs returns ids separated by commas, or "-" if there are none.
func FormatIDs(ids []uint32) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = fmt.Sprint(id)
	}
	return cmp.Or(strings.Join(texts, ","), "-")
}

// FormatShardList names the first few of shards, and counts them if it omits any.
func FormatShardList(shards []uint32) string {
	if len(shards) > maxListedShards {
		return fmt.Sprintf("%d shards (%s,...)", len(shards), FormatIDs(shards[:maxListedShards]))
	}
	return "shard " + FormatIDs(shards)
}

// DescribePin returns what holds the cut back, or an empty string.
func DescribePin(standby *pb.StandbyStatus) string {
	if standby.GetPinningCause() == "" || standby.GetPinningNode() == 0 {
		return standby.GetPinningCause()
	}
	return fmt.Sprintf("%s (node %d)", standby.GetPinningCause(), standby.GetPinningNode())
}

func appendCause(text, cause string) string {
	if cause == "" {
		return text
	}
	return text + ": " + cause
}
