package cli

import (
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestStatusDoesNotShowUnreportedShardAsEmpty(t *testing.T) {
	var output strings.Builder
	writeShards(&output, &plimsollv1.SiteStatus{Shards: []*plimsollv1.ShardStatus{{Shard: 3}}})
	if text := output.String(); strings.Contains(text, "0.0") || !strings.Contains(text, "unknown") {
		t.Errorf("the table is %q, expected an unknown timestamp", text)
	}
}
